# The cost of a query

This follows [the peak](the-peak.md), which was admitted but not held. The limit that it counts is about 3 µs a result, and it took 13.8.

## Where the time went

Three servers of one core with 140,000 queries by night, on a busy machine, from 32 s of profile. Matching was 5.6 µs a result.

| Work | µs | Why |
| --- | ---: | --- |
| Moving tracked candidates on | 0.87 | 22 distances |
| Due candidates and new windows | 0.77 | 14 sketches, and 0.3 windows |
| The turn, and newcomers' grids | 0.55 | |
| Cold searches and the forest | 0.78 | A few riders keep the forest awake for all paths |
| Loading | 0.26 | |
| **Passes over all queries** | 0.76 | Three surveys, a sweep, and the report |
| **Fetching a query's objects** | 0.45 | A third of it was one line of `LocalQuery` that nothing fetched ahead |
| **Making the result** | 0.50 | Three arrays, two objects, and 34 calls |

A young collection scanned about one card for each query, which was half of its pause. Every forecast stored a reference to the new index in each cycle.

## The design

**Routine queries have flat rows.** Nearly every query is warm, ordinary, this region's, and in need of no other. `Routines` has five longs and a watch for each, in order of place. Surveys read only the row, and so does the search, which borrows
the batch's answer in arrays of the thread's. Anything else releases the query to the old path first. New owners outdate all rows, so one pass in each epoch is as before.

**Fewer objects and stores.** A forecast names its index by number. A tracker is its own lock. A run of results lets go of its bytes once they are in a part, and a gateway reads a feed's queries into one array.

**A part has a Bloom filter** of a byte and a third for each result. A stream that is behind looked each query up in 120 tables, at a checked block of a file each. About one in fifty of those lookups is left.

**Names are copied while they are in the cache.** An event's 11,000 entries were walked four times, and did not fit. Now 128 are found, checked and copied together, and only the missing ones are kept apart.
The names that filled an empty cache also all expired in one tick, two minutes later, so each now loses up to half of its time.

## The whole peak

`benchmarks/scorecard peak`, on five servers of 4 cores of a virtual AMD EPYC that ran nothing else, for 60 ticks after 60. The builds ran in turn: 9e86e90f, and e6e45dc0, which adds this and [events in pieces](events-in-pieces.md).
Each run's two samples were right.

| Seed | Build | Withheld by the host, core-s | On time | Late, incomplete, thousands | Saved | p50, p99, ms | Last result to last write, ms | µs a result: matching, all |
| --- | --- | ---: | --- | --- | --- | --- | ---: | --- |
| 71 | Before | 15 | 98.49% | 556, 218 | 99.945% | 557, 1,004 | 82 | 7.6, 14.9 |
| | After | 99 | 97.39% | 441, 846 | 100% | 623, 1,130 | 27 | 7.3, 13.7 |
| 72 | Before | 291 | 95.09% | 1,318, 1,327 | 99.919% | 717, 1,065 | 89 | 8.3, 15.4 |
| | After | 34 | 99.67% | 0, 160 | 99.998% | 561, 909 | 19 | 7.1, 13.1 |
| 73 | Before | 4 | 99.93% | 0, 26 | 100% | 502, 905 | 72 | 7.5, 13.8 |
| | After | 4 | 99.9999% | 0, 0.017 | 99.993% | 467, 864 | 16 | 6.6, 12.2 |

**The goal of 99.99% was met only in the one run on a quiet host, and that of 10 µs in none.** The host decided more than the build did: only the last pair had the same. On ten separate machines the new build was 99.989% on time
with none late, where an earlier one had 85.6% on worse hosts, in one run each.

The last pair's cores, over 40 s:

| Threads | Before | After |
| --- | ---: | ---: |
| Matching | 6.79 | 5.93 |
| Event loops | 1.68 | 1.48 |
| Ratis and the log | 0.96 | 0.92 |
| Packing and encoding, the streams' loop and the store | 1.19 | 1.01 |
| Files of results | 0.47 | 0.32 |
| The collector: pauses, marking, refinement | 0.50 | 0.37, and refinement under 0.06 |
| The optimising compiler | 0.42 | 0.42 |

Young pauses were about as frequent, one in five seconds on each server. Their median went from 68 to 60 ms, and the longest from 144 to 127.

## Each change by itself

`PartitionBenchmark` by night with 750,000 vehicles and 250,000 queries on two regions, side by side on a busy machine, one run each. Every answer was equal. It has no shares of cities, and so one survey less than a server.

| Change | Measure | Without | With | Kept |
| --- | --- | ---: | ---: | --- |
| Surveys that read rows, the borrowed answer, fetching every line of a query, a sweep in turns, and fewer objects | ms a tick, ticks 10 to 99 | 864 | 753 | Yes |
| Routine searches that read only the row | The same | 918 | 878 | Yes. The profile gives it 2.5%. |
| Distances from one point to many, with its rows found once | Share of that profile | 10.0% | 10.1% | No |
| Each thread takes 512 neighbours in a row, not 64 | `TapeBenchmark`, four threads on shared cores, in alternate ticks: ms for ordinary riders | 573 | 591 | No |
| Names, with the pieces | Two servers of one core, 50,000 queries with UUIDs, in turn: the workers' µs a result for names and encoding | 3.2 | 2.3 | Yes |
| | On time | 94.0% | 100% | |
| | Stale ticks in the warm-up | 56 | 26 | |

By class histograms with 40,000 queries, a query takes within 10 bytes of what it did: its row has what its watch lost. So 40 bytes of the charge moved from the one to the other.

The Bloom filter, the spread of names' expiry and the smaller garbage were not timed. Tests count the first two.

## UUIDs with a server down

That run never ended, and it was not repeated at full size. By the sums it could not have held. Names cost 3.2 µs a result in the workers, and about 1 for five times the bytes. With 13.8 that is 18 cores of the 16 that were left.
And falling behind made it dearer: each late result was looked up in 120 tables. At a twentieth of the size, a cold start with names lost most of its first 53 ticks.
Names now cost about 2.3 µs and 1, so it needs about 15.5 of the 16, and should still not hold.

## Wrong guesses

- We expected a tenth of matching from keeping routine searches off their objects. Once every line was fetched ahead, those objects cost little.
- We took the step for bound by its instructions. It waits for three misses in a row: the newest point, its chain, and the rider's rows.
- We put the gap between one thread and a server down to neighbours being dealt to different cores. Longer runs showed no gain, though on cores that were shared.

## What stands in the way

- **Matching is 6.6 µs on full servers, and 3.9 on one thread at a quarter of the size,** with the same code. That gap is the largest left, and is not explained. These virtual machines have no counters for cycles or misses.
- Of those 3.9, over a quarter is loops that do nothing but wait for memory. Java cannot prefetch, so no computing overlaps them. A query's own state is about 30 lines and 9% of matching, and slabs in order of place might halve that.
- The forest costs 5% by night, for a few riders. In the run on ten machines, one step of one thread also took 600 ms while three cores stood idle. No stack was sampled, and the forest's first waking is only a guess.
- A result's 150 bytes still cross three links and go to two files, and with five replicas four and three. A table of vehicles in each part would take off 30% by count, and cost about 0.1 µs to save 0.25. It was not built.
- A region with several times its share of the queries [still leaves some out](bugs/memory/crowded-region-leaves-queries-out.md).
