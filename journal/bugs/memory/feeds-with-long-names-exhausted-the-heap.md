# Reading admitted feeds with long names ran a majority out of heap

Status: fixed.

Found by an independent check by a model that wrote none of the product. Three servers of 400 MB admitted 2,649 queries with k = 100 in 18 feeds, over vehicles with names of 256 three-byte characters. A backend read each feed as JSON. Its server died, the readers moved on, and two of three had ended within 17 s.
With 600 MB the check saw it in four of four runs, and two later runs held.

**Cause.** Only single events were bounded. The present's events never waited for room, so all feeds were named and encoded at once. The answers to their questions for names had no bound either.

**Fix.** [One room](../../room-for-events.md) holds every event from its packing until the network has taken it, by its real bytes. Names of unknown length are asked for in rounds that would fit at their longest.

**Cost.** Events that together pass a sixth of the heap go in turns, and may be late. While any waits, a reader that takes nothing for half a tick is disconnected. Under 512 MB the largest event is an eighth of the heap, where it was 64 MB.

**Test.** `EncodingRoomTest`, and `FullHeapTest` on real servers.
