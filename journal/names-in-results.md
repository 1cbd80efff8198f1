# How a result gets its names

**Problem.** A fleet's ids are UUIDs and plates, and results must give them back. Regions work on numbers, and a name lives in its vehicle's shard. A city delivers 500,000 matches a tick,
and numeric fleets must pay nothing.

## The choice

The gateway adds names, after a result is final and before it is encoded.

- **A cache in front of the shards.** An answer says for which ticks it holds, and the cache never uses it outside them, or across a renewal of its shard. It takes a 32nd of the heap at most, and nothing until there is a name.
- **A flag in each part of the results** says whether any shard has a name in that tick. Without it nothing is looked up.
- **Bytes throughout.** A name is copied from its cache entry to the event, and escaped eight bytes at a time. No match becomes a `String`.
- **Riders and excluded vehicles are looked up too**, for every stream. Regions go by numbers, so they would match whichever name holds the number.
- **An event that is on time waits until a twentieth of a tick before its deadline.** A result that still lacks a name is `incomplete`. An event that is late anyway, such as a resume's, waits 2 s, since it is owed
  what others have had. None waits over 30 ms for a shard that is known to be away. On the manual clock it waits for as long as it takes, but the tick must still be in the log.

| Option | Why not |
| --- | --- |
| Names travel with paths, through regions and stores | Not built. A result would be whole by itself, but a UUID is three times a packed match, in every probe, copy and file of results. |
| Every server holds every name | Not built. 2M UUIDs are 200 MB on each server, however many servers there are. |
| Look up every number from 2^62 up | The first plan. Half of all random 63-bit ids are that large, and "it has no name" cannot be cached, since one may come in the next tick. Such a fleet would ask at every tick, and its resumes would turn `incomplete` when a shard is away. |
| No cache | Measured below. It costs less than expected, but every result then needs every shard that it lists. |
| Refresh names before they expire | Not built. A feed has newcomers at every tick, so it makes the round trip anyway. |

## What it costs

`DeliveryBenchmark --ticks 30`, with and without `--names`: five servers and their subscribers in one process, on three cores of a busy 32-core Xeon, with a tick of 500 ms. The builds ran in turn, three times each.
With names, each vehicle of a million and each query has a UUID, and a tenth of every list is new at each tick. The shards are a hash table behind the real links. Figures are milliseconds, and CPU is for all five servers in one tick.

| Load | | CPU of the workers | Receipt, p50 | p99 |
| --- | --- | --- | --- | --- |
| 50,000 queries, binary | 0.6.0 | 42, 41, 41 | 44, 45, 44 | 58, 69, 75 |
| | Now, 63-bit numbers | 45, 41, 42 | 47, 44, 43 | 73, 61, 60 |
| | Now, names | 337, 240, 228 | 178, 122, 119 | 598, 232, 218 |
| 20,000 queries, JSON | 0.6.0 | 39, 37, 41 | 39, 38, 39 | 52, 59, 57 |
| | Now, 63-bit numbers | 39, 42, 41 | 38, 42, 40 | 58, 56, 58 |
| | Now, names | 110, 112, 119 | 72, 73, 80 | 92, 124, 162 |
| 20,000 queries, binary, one run each | Numbers | 21 | 27 | 71 |
| | Names | 106 | 62 | 127 |
| | Names, every list wholly new at each tick | 122 | 70 | 184 |
| | Names, no cache | 121 | 81 | 121 |

Numbers cost what they did, within the noise, but for about 0.6 ms a second on each server's streams loop, which came with [the room for streams](room-for-streams.md).
Names add about 0.4 µs a match, or 40 ms of CPU a tick on each of five servers, and make a binary feed five times as large.

The first named run fell behind while its code and caches were cold, and was still catching up at its end, so 60 of 3,000 events had not come. Three later runs took 248, 276 and 159 ms of CPU, but in the last 20 of the 50 streams ended at the start.
In the one such run that was traced, servers had lost their majority: five that start cold with names overload three cores, and the benchmark's readers do not reconnect. With only 8 ticks of warm-up, five of seven runs had not caught up or still failed the check.

**The roofline** is three cache misses a match, which overlap, and three copies of 45 bytes: perhaps 60 ns. In a profile, finding entries took a fifth of the workers' time, and so did the queries' own names, which are four objects away from a result. The rest was spread thinly.

## What failed

- **A table of whole numbers beside the entries** took 16 MB for 2M places, and finding a place was over a third of the workers' time. With one byte of the hash for each place it takes 2 MB, and the workers went from 0.46 cores for four servers' streams to 0.49 for five. Huge pages were turned on in the same step, so not all of that is the table's.
- **Fetching each entry's second cache line early** gained nothing that could be seen, and went.
- **An event that waits for one slow query** would have had a twentieth of a tick for all the others' names. So two thirds of the way to the deadline, the names of the results that are in are fetched.
- **A question that was dropped at the deadline** left the cache empty, so a slow shard would be asked for everything again at every tick. Late answers now fill the cache.
- **A resume that asked for each tick by itself** would send 60 times as many questions. It asks for each number once, at its earliest tick, and then for what is left.

An order cannot know how long its names are. The room for an event counts the cache's mean length, and a feed whose names alone would not fit is refused before they are copied.
JSON has every name in ASCII, with escapes, since some readers of server-sent events assume Latin-1 or end a line at U+2028.

**Tests.** `NamedDeliveryTest`, `NamesForPhonesTest` and `NamedResultsTest`. On three real servers with 2,000 named vehicles and 200 rides, all 9,200 live results were exact and named through a `kill -9`, and a resume of 42 ticks on a cold gateway got the same 8,400 in 0.6 s.
