# Storing paths and handing them to regions

> **Partly overturned.** The store that it describes was replaced: see [store](store.md). Keys and handovers have changed: see [planned-moves](planned-moves.md).

Every position is stored on three replicas and then sent to the region that owns its path: 6M stores and 2M transfers a
second, out of a budget of 4 core-seconds. Paths also change owner in mid-window, while replicas and owners die, and one
lost or doubled position would corrupt a ranking without any sign.

## A read, not a transfer

A region states what it holds and what it wants, and the reply is a function of that and the sealed log. These were settled
by reasoning, and the alternatives were not built.

- **Lists in order of vehicle id.** Slot numbers would be quicker, but they differ between replicas after a restore. With
  one agreed order a path that stays needs no name: a tick costs 2.41 bytes a path, against 16 in `positions.bin`.
- **A request carries only the asker's ranges.** The whole map would be about a kilobyte in each of 1,600 requests a tick,
  and a map number alone needs a second round trip whenever a replica has not heard of it. So a shard never groups by map.
  It sorts its paths by key once an epoch, and any reader's ranges are then slices of that order.
- **Between epochs nothing is keyed.** A vehicle live in two consecutive ticks is on one trip, so its key stands. A new
  trip's key is its first position.
- **The centre is a mean of 10-tick means.** A position is then located once, not in five epochs. The price is 2 dm of
  rounding in the floor. A path with a gap at the start of any of those periods is keyed from its whole window.
- **Readers pin ticks, and the writer recycles only below the lowest pin.** Sealed columns never change, so reading holds
  no lock.

`HandoffTest` checks all this against a plain model of the path rule, with windows of 1 to 60, gaps of every length around W,
replicas that store in opposite orders or forget their caches, abandoned requests, and a reader 7 ticks behind.

## It is all cache misses

The aim was a few nanoseconds a path. The first version was ten times that. On this machine a dependent load from a 16 MB
array took 191 ns and from 256 MB 378 ns (232 with huge pages), while independent loads took 9 to 15 ns. So what counts is
how many lines are touched, and whether a branch waits on them.

`HandoffBenchmark`, 2M vehicles, 5 servers, 12 shards, thread CPU time, one run a column. The machine was shared. The second
and third columns also have huge pages and a pre-touched heap, so the gain is not all the code's.

| | First version (load 15) | Second (load 24–37) | Now (load about 50) |
| --- | --- | --- | --- |
| Store, ns a position | 89 | 69 | 72 |
| Memory, bytes a position | 4.68 | 5.12 | 5.12 |
| Serve the next tick, ns a path | 53 | 32 | 40 |
| Apply it, ns a path | 13 | 13 | 12 |
| New keys, ns a path and tick | 75 | 64 | 62 |
| Serve a lost server's window, ns | 3,597 | 2,276 | 2,441 |
| Serve a new reader's window, ns | 3,113 | 1,367 | 1,367 |
| A cold replica's keys, ns a path | 2,367 | 1,587 | 1,625 |

What changed between the first two:

- **The hash table held only 4-byte slots**, to fit the cache. It did not stay there, and each collision became a chain of
  dependent misses. Id and slot now share a line, and a batch's lines are fetched before any is searched.
- **Each reader gathered points from two columns**, in id order, which is random. The 16-bit codes are now made once a tick by
  reading the columns straight through.
- **Windows were gathered in id order.** They are now read in slot order and rearranged afterwards.
- **Presence bits lived in the pages**, so finding the live paths touched 10,000 pages. They are one bit set a column.
  This and the wider hash table cost memory, which was accepted for the speed in the table above: about 5 bytes a position
  rather than 4.5, and a nearly empty tick costs a bit for every slot. The tests' memory bounds were raised to match.
- **The digest covered the points too.** That needed each point on the shard, for a fault that only diverged replicas could
  cause. It now covers the ids.

With 40 readers and 40 shards, serving took 310–420 ms a tick when every request listed 120 columns from a tree and a map
started every 5 ticks. It takes about 185 ms with that list shared and maps starting with epochs.

## Four bytes a position

A column gives the edge as many bits as the widest edge seen needs, and the offset the rest. A point that does not fit goes
to a side list and costs 12 bytes. The city fits; a graph with ten times the edges leaves only about 25 m for offsets, so
most of its points would spill. That is exact but larger than plain 8-byte points, and has not been measured.

The store has since left the heap, and steps are sent as they are stored: see [store.md](store.md). `StoreBenchmark` took the place of `HandoffBenchmark`.

## Growing from five servers to ten, before the store was rewritten

Under 1M vehicles, adding five servers to five in 8 s and then retiring a control voter made no result stale and no position
late. Fifty seconds after the last was added, each did 0.93 to 1.20 times the mean matching. Growth needs spare CPU on the
old servers: with five of them and the load generator on six cores, five ticks were incomplete.
