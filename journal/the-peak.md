# The peak: a million queries on five servers

> **Followed up** in [the-cost-of-a-query](the-cost-of-a-query.md) and [events-in-pieces](events-in-pieces.md).

This extends [the memory account](memory-account.md) and [one budget](query-memory.md).

## The problem

The peak is 3M vehicles and 1M queries on 3M intersections. Five servers of 16 GiB refused it beyond 717,000 queries. More servers helped little: each was charged 2 kB for every
query, and no cluster held over 2M ids.

## Where a query's bytes go

From a heap dump of one of five servers, with 750,000 vehicles and 250,000 queries by night, and k = 10:

| What | Where | Measured | Was charged |
| --- | --- | ---: | ---: |
| Its row in the table, and its recent change | Every server | About 170 | 200 |
| A watch that keeps nothing | Each region that it reaches | 650 | 1,000 on every server |
| A probe on its way | The same, for part of a tick | 140, for one query in a hundred | 840 on every server |
| Tracked candidates: 14.9, with room for 26.7 | Its region | 4,060 | 9,700 with the next, as if two servers were lost |
| Deferred candidates: 28, with room for 76 | Its region | 610 | |
| Its rider | The log and a region | Counted among the vehicles | Again, 490 on every server |

We expected the table to be what every server holds too much of. It is short already. **The 2 kB were a bound on probes that nothing enforced,** so it had to be paid for the worst case:
every query leaps, and probes every region. That server had 51,000 watches, for about 50,000 queries of its own.

## Options

| Design | Five servers | Forty | Verdict |
| --- | ---: | ---: | --- |
| As it was | 0.7M | 1.8M | |
| Charge the usual case, but at least what one region needs if it has every query | 1.7M | 1.7M | Not built. That floor is 2.4 kB, and stops all growth. |
| Keep a query's body only on some servers | | | Not built. It would save part of 200 bytes, and every change and stream would need a round trip. |
| Count riders once, by telling each other how many are live | | | Not built. The count drops when a server is lost, just as room is short. |
| **A region gets one room, and enforces it** | 1.9M | 5M | Built |

`QueryRoom` divides that room:

- **Its own queries come first,** in up to five eighths of it. Beyond that it takes no more, and no longer claims that a rider whom it did not find is absent. So the rest are `incomplete`.
- **Other regions' queries keep a watch in up to a quarter.** Any further probe is searched cold, and leaves nothing.
- **Probes have flow control,** in a sixteenth. Ordinary ones have windows of their own.
- **The rest is what searches keep.** That only saves time, so it is charged for a nearly even share after one loss. It is also what riders take if they pass a full log, so they are no longer charged twice.

A region also gets up to half of the heap that nobody is charged for. So only a nearly full cluster counts on its queries being spread.

Each step by itself, in bytes a query on each of five servers, by the account's own sums:

| Step | Charge |
| --- | ---: |
| As it was | 6,080 |
| Watches and probes are charged only where the query is, with what a waiting merge holds | 4,800 |
| What searches keep is charged as measured, 4,700 | 3,140 |
| The rider is charged once | 2,650 |
| A share of 1.05 / 4 in place of 1 / 3, and the probes' windows | 2,280 |

The old charge also covered, by luck, a gateway that delivers every feed, at about 600 bytes a result. That is now charged, as far as the young generation would not hold it. It is what bends
the curve: 1.9M on five, 3.1M on ten, 4.2M on twenty and 5M on forty. A gateway that took its feeds in turns would straighten it.

The limit of 2M ids became one of 2.5 GiB for the table, since a checkpoint travels in one message. It is in each entry of the log, so an earlier release's entries keep theirs.

## Where a result's time goes

The whole peak on five servers of only 3 cores, on a busy machine, with a profiler on three of them. It took 12.5 µs a result and was 91.7% on time.

| Part | µs | Roofline, by estimate | Why |
| --- | ---: | ---: | --- |
| Searching and planning | 5.7 | 1.7 | [About 160 cache lines](running-scores.md#the-roofline), and three paths to load |
| Sockets and TLS | 1.5 | 0.5 | A result's 140 bytes cross three links, and its 1.4 positions four |
| Ordering, fetching and encoding | 1.2 | 0.2 | Four copies, and four cache misses |
| Garbage collection | 0.9 | 0 | 2.5 kB of garbage a result, and pauses of 50 to 100 ms every three seconds |
| Writing results to files, twice | 0.9 | 0.05 | Pages that were new to the virtual machine. Writing over a file took 0.15 ns a byte, and these took 1.7. |
| The control log | 0.6 | 0.05 | Mostly the 200,000 rides that start at once |
| The position log | 0.7 | 0.4 | |
| The compiler, and the rest | 1.0 | 0 | |

So the limit is about 3 µs, and the profile is flat. But that run's losses had three causes that are no matter of microseconds:

1. **The last two ticks lost 1.9M results.** A query stops standing when its last tick is fixed, two ticks before its last search. All of `bench`'s end together, so the regions' room shrank, and they dropped what
   they kept. The room now follows the queries that the table holds.
2. **The jump's 200,000 rides took nine seconds to start,** and 0.3M results were due before their queries stood. `bench` sent one request after another, and each server took 100 ms to apply one. It now sends four at a time, which is a change of
   the load and no gain of the servers.
3. **Fifteen cores are too few** once a million stand.

## Each change by itself

| Change | Measure | Without | With | Kept |
| --- | --- | ---: | ---: | --- |
| A command's changes go into each index together (`BufferedTree`), and queries share their feed's name | `RidesBenchmark`: µs a ride in the jump | 8.9 | 5.7 | Yes. The checkpoints are equal. |
| | Its garbage, in kB | 7.0 | 3.4 | |
| | µs a ride in steady turnover, with its forgetting | 16.3 | 15.7 | |
| Costs are predicted from a sample of the usual queries. With it, less spare room for tracked candidates, and varints without branches. | `PartitionBenchmark`, 150,000 queries by night: ms a tick, in two stretches | 737, 646 | 710, 639 | Only the sample. It was 1% of the profile, and all on one thread. The others were within the noise. |
| Results' files bypass the page cache | CPU ns a byte, against writing over a cached file | 0.15 | 0.17 in writes of 256 kB, 0.07 in 1 MB | No. It would save 0.02 µs, and a stall of the disk would drop results sooner. |

Not measured apart: new arrays in place of old ones that took a reference for each query, an order that lets go of its queries unless they have names, and two loops that fetch ahead in delivery.

## The whole peak

`benchmarks/scorecard peak`, on five servers of 4 cores and 9,600 MB of heap, on a virtual AMD EPYC that ran nothing else. The load had 12 cores. About 2,000 rides start and end each second. Each row is one run, after 60 ticks of warm-up, and its one sample was right.
98620e99 has only the new account, and b67b5f7f has the rest.

| Commit | Seed, ticks | Withheld by the host, core-s | On time | Saved | p50, p99, ms | µs a result: matching, all |
| --- | --- | ---: | --- | --- | --- | --- |
| 98620e99 | 2, 50 | 65, with the making of the graph | 90.3% | 99.89% | 827, 1,221 | 8.4, 17.1 |
| b67b5f7f | 2, 50 | 1 | 98.4% | 100% | 561, 1,012 | 7.2, 13.8 |
| b67b5f7f | 3, 100 | 194 | 80.1% | 99.94% | 897, 1,237 | 8.0, 15.9 |

**The peak is admitted, but it is not held.** The goal was 99.99% at 10 µs. The host's speed differed so much that the first two rows do not show what the changes gained.

- **Memory holds.** No run had a full collection. The heaps had 4.2 to 4.8 GB after a late mixed collection, and 6.4 at most after any.
- **The quiet run lost nearly all in two ticks,** 86 and 96, which were each 65% on time. The cause was not traced. Its mean tick took 653 ms, of which 430 were the search, so one pause or move is enough.
- **A fourth run, with UUIDs and a server down, had not ended after 280 s,** and was stopped with no report. Its heaps had 7.3 GB at most after a collection, and no full one. So that case fits only by the account's sums, as does an hour of rows.
- Matching took 7.2 µs here, and 4.9 at a quarter of the size on another machine. We had taken the cost of a query to be the same at any size.

## Wrong guesses

- The first profile had 2% in opening watches and 0.6% in making empty results. Those were samples that followed a stall, and cache misses of the code beside them.
- We took the files of results for 5% of a steady server. They are that only for its first 75 ticks.

## Not done

- Matching is half of the time, and four times its roofline. In the profile, a fifth of it was bookkeeping: three passes over all queries, about twenty objects for each, and three arrays for each result.
- Ten servers have the room and should have the time, but were not run.
- At the peak a server keeps 4.5 GB of results in files, and writes 60 MB a second. On a machine of 16 GiB those pages compete with the road index. No run had so little memory.
- A stream that has fallen behind looks each query up in every part of every server, 120 times in all. That was 3% of the overloaded run.
