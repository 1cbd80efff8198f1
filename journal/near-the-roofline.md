# Everything but matching, against its roofline

The goal was 1.5 core-seconds a tick for the clean city on five servers, and 3 kB a vehicle that cannot be paged out. **Both are missed**, and the total has hardly moved.
What was gained is in pauses, in the start and in the dearer ways in. This follows [the-cost-of-a-position.md](the-cost-of-a-position.md).

Unless a row says otherwise, runs shared a machine of 32 cores with a load average of 30 to 100, so only figures taken side by side compare. Each is one run.

## The table

Two prices set the limits. A cache miss costs 13 ns here even when many overlap. A thread that wakes costs 30 to 50 µs, and then runs in cold caches.
These are milliseconds a tick for five servers with TLS, in the third minute. Both builds ran side by side on a machine with nothing else. The new one has
other changes too, such as more probes, and lacks the smaller inlining and the edges in chunks.

| Part | What it must do | Limit | c06c42b | Now | What lies between |
| --- | --- | ---: | ---: | ---: | --- |
| Event loops | 90 MB through TLS and the kernel, 1,000 requests, a miss for each edge | 200 | 730 | 795 | 3,000 wake-ups. A quarter is in the kernel, and no method of ours but the edges' is over 5%. |
| Splitting and numbering | A miss and 30 bytes a position | 60 | 357 | 311 | The sort, three packings, and 0.5 ms for each proposal in Ratis |
| Ratis and the store | 175 syncs, and three times 10 bytes and a miss a position | 150 | 589 | 566 | 30 wake-ups an entry. Pages are written with zeros first, and a new segment takes three more syncs. |
| Serving paths | See [handoff.md](handoff.md) | 100 | 283 | 259 | |
| The compilers | Nothing | 0 | 280 | 285 | Code that runs 50 times a second reaches them only after minutes. Less inlining takes off a third. |
| The collector | Copy 15 MB that lives on | 20 | 27 | 51 | 700 MB of garbage, half of it positions on their way |
| Matching | See [prediction.md](prediction.md) | | 902 | 1,106 | |
| The rest | Heartbeats | 50 | 330 | 390 | A dozen timers on each server, at 4 to 50 times a second |
| **All** | | | **3,502** | **3,759** | |

So the profile is flat, and about a third of what is not matching is waking up: 9,000 to 11,000 times a second. Fewer rounds would be the largest step left. They
would also double what a sender with a fixed pool needs, so they stay.

Memory that cannot be paged out was 8.8 kB a vehicle and is 7.0, with heaps that may grow to 9.6 GB. In another run a server had 2.4 GB, of which 0.66 were live objects and 0.3 were outside
the heap. The rest is room for the collector. Holding it to the goal leaves a young generation of 200 MB, which is the trouble described next.

## Pauses

**A busy server collected twice a second.** When a pause misses its goal, G1 shrinks the young generation. But the same entries, columns and results survive whatever its
size, so the pauses stayed as long and came eight times as often. **Each marking also stopped a server for up to 180 ms**, nine tenths of it to look for unused code.
These are servers of one cluster with the city, over 190 s on a very busy machine:

| Flags | Young collections | Their sum, s | Final pauses of marking, ms |
| --- | ---: | ---: | --- |
| As before | 233 | 12.7 | 64 to 111 |
| A young generation of at least 20% | 97 | 5.6 | 31 to 132 |
| That, and no unloading | 92 | 5.6 | 2 to 44 |

The floor is 12%, which keeps 8% of a full heap to copy into. Code took 42 MB after two minutes, and has room for 512.

**A shard rebuilt its table of vehicles whenever one had left**, one cache miss after another, under the lock that seals and reads need. Every real fleet
causes that each 16 ticks, on all replicas at once. It showed in a profile of ten cities, where tables were growing. Now a few vehicles are removed in place, and a
rebuild fetches its lines in batches. That was not timed.

## A vehicle's number

A leader went from an id to a bucket, to the slot's id, and to the slot's number. Now one table has the id beside its number. These are nanoseconds a position for all of a leader's
work, with five shards taking turns in one thread, each beside the old code.

| Lookup | Old | New |
| --- | ---: | ---: |
| Fetch the first line, then probe; two thirds full | 84 | 76 |
| Compare four pairs with no branch, and no pass to fetch | 77 | 125 |
| **Fetch both lines of four pairs, then compare them; half full** | 71 | 59 |

I expected a third of the cost, and the second row to be best. But work that waits on a miss fills the processor's queues, and then few misses overlap. Only a loop that does nothing but read is quick.
Ratis's checksum and metrics were 35 of the log writers' 227 in a profile, and are gone from it.

Looking edges up in chunks, with displaced ids in passes of their own, gave 23 to 42 ns against 30 to 43. It is kept for large batches on large maps, where the fetched lines were gone before their turn.

## The ways in

| Form | For each position, ns | The city, core-seconds a tick | Before |
| --- | ---: | ---: | --- |
| Binary, 2,000 a request | 26 to read | 0.05 | The same |
| JSON with edges | 300 to read, nearly all in Jackson, and four times the bytes | 0.6 | The same |
| Coordinates, with 5 m of error | 1,050, of which 525 to snap | 2.1 | 1,450 to snap, so about 3.9 |
| With bearings too | 1,640, of which 1,080 to snap | 3.3 | 2,330 to snap |
| Binary, 50 a request | 1,400 in the event loops | 2.8 | 1,620 |

The first four are `BodyBenchmark` on a quiet machine, times two million. The last is one server with its fifth of the city's requests, over 1,200 connections.

**Snapping** walked a tree of boxes, with a wrong guess of a branch at most levels. A hashed grid alone was only twice as quick, as each line in a cell cost several misses in the graph.
So each entry has a sketch of its line, good to 8 cm, and a batch fetches the likeliest lines together. Over 2.4M fixes every point equalled the tree's. It takes about 40 bytes an edge, not 13.

**Small requests** spend three fifths of their time in the kernel. A loop that is busy now pauses between polls:

| Pause | Wake-ups a request | µs a request | Acknowledged after, ms |
| --- | ---: | ---: | ---: |
| None | 0.84 | 81 | 84 |
| **2 ms** | 0.23 | 70 | 85 |
| 4 ms | 0.15 | 65 | 87 |

Results share those loops, so the shorter pause was chosen. A first version did not count the sockets that it read between tasks, and showed no gain.

A replay of a million vehicles for 20 ticks took 17 s twice, against 18 and 16, with the same results.

## The compiler

`FreqInlineSize=150` took the optimising compiler from 102 to 61 ms a second over three minutes of one server, and 100 took 38% off in another cluster, for event loops up to 5% dearer.
`MatchingBenchmark` showed no change at either. Forbidding it to inline streams and futures gained nothing. Keeping it out of Ratis and our coordination took off a fifth, but for ever.

## Weighed and not built

- **Relays for large clusters.** Each gateway that holds a request calls every shard, which is 23,000 calls a second on 100 servers unless senders send runs. That is a twentieth of their cores, and
  [relays made positions late](saving-through-faults.md).
- **One thread for all timers.** About 60 ms a tick, but one slow task would delay every other loop's checks.
- **Segments of 8 MB.** About 40 ms a tick, for 12 MB more that each collection copies for each replica.
- **Building the column before the close.** That would save 3 ms for 400,000 vehicles. In `LogBenchmark` with the city on five servers, the last shard was sealed 13 ms after the close at the median,
  and 21 at worst in 25 ticks. The rest is one commit on a busy machine.
