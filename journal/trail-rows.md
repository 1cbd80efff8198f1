# A trail's terms from shared rows

> **Partly overturned.** Paths are not charged for outlines in advance: see [a-day-on-four](a-day-on-four.md#the-account).

## The problem

With every query a trail query, the everyday city should take at most 1.5 times the plain one's process CPU. [The first search](trail.md) took three times its matching, while the plain one was getting cheaper. Four fifths was reading terms, at about 500 ns each:
a term located its point, compared it with every run of the trail, and made several point-to-point lookups.

## The roofline

Counts for one search in one tick, from the benchmark below. A query has 1.3 searches, with its probes. The unit costs are estimates for a core with no neighbour.

| Work | Count | Each | µs |
| --- | ---: | ---: | ---: |
| Outlines compared with the trail | 32 | 20 ns | 0.6 |
| Whole paths fetched, 8 cache lines each | 9 | 100 ns | 0.9 |
| Their terms | 540 | 2 ns | 1.1 |
| Candidates' newest points | 20 | 30 ns | 0.6 |
| Distances from a junction to a gate | 500 | 3 ns | 1.5 |
| Points located for outlines | 250 | 3 ns | 0.8 |

That is under 6 µs, against 110. Fewer terms could not close that, but cheaper ones could: the 77 paths that a query collects pass few junctions between them, and every way to the trail enters by one of about 20 gates.

## What each step gained

`PartitionBenchmark GRAPH EVERYDAY cost 3 240000 6000 181`, on 60,000 intersections with 30 country roads, on three cores of a fully loaded AMD EPYC. CPU milliseconds of matching a tick from tick 85 on, one run each; runs differ by a tenth.
Every row gave the same digest of all results.

| Step | ms |
| --- | ---: |
| The first search | 914 |
| Terms through gates, one at a time. Flat arrays of sums replace an object and a ring for each candidate, so all terms are read again with each key. | 533 |
| Rows over ticks, and a run on one edge as one vector | 384 |
| The same with the servers' collector and a profiler, as in all rows below | 431 |
| Near lookups without a branch, gates located once, and a path given up before it needs a new row | 384 |
| A guard 25% above the k-th score in place of 50%, and wider boxes. The index also came to have huge pages here. | 349 |
| Roads looked up by edge, with no hash table | 323 |
| Two keys at a time, so that half of the queries move in one pause | 335 |
| *The plain city: at the start, and at the end* | *369, 228* |

The last step buys time: a pause that collects has half as much to do. Sorting the outlines in place then halved their memory.

Three real servers on the same three cores, with another seed, 120,000 vehicles and 3,000 queries for 48 ticks. So small a process is mostly fixed cost, which flatters its ratio.

| Measure | On time | p99, ms | Matching, ms | Process, ms | Stale ticks at the start |
| --- | ---: | ---: | ---: | ---: | ---: |
| Plain | 100% | 185 | 132 | 897 | 6 |
| Trail | 100% | 301 | 185 | 987 | 16 |

## Memory

Admission did not charge the outlines, nor each thread's eight rulers. One trail query makes a region outline every path, and may come when the cluster is full. Charging outlines only while such a query stands would need a limit for each measure in the control log,
and would refuse a rider's query for lack of room for other vehicles. So every path is charged 128 bytes, and a cluster admits about 8% fewer vehicles. Threads differ between servers, so their desks, now 0.4 MB each, come out of the queries' budget.

A search now keeps 4 kB in place of 11. Its charge was left as it was.

## What failed

- **Collecting in order of place**, for the cache: 358 against 349.
- **A key of 42 ticks**, which lasts 18: 379 against 358.
- **A wrong guess.** The profiler put 30% on `IntVector.intoArray`, so the loops were rewritten against boxing, for nothing. The machine code showed cache misses in the near table: reads of a `MemorySegment` are charged to a later line.

## What is left

A search takes about 40 µs on the loaded machine, seven times the estimate. Steady traffic takes 134 ms, so most of it is the everyday faults. The likely causes:

- A fix that is 20 to 80 m off is on another edge in every tick. Such a path has 60 runs, which no vector helps, and such a rider many more gates.
- A quarter of all collecting is for new queries, which start with the widest guard.
- The warm-up has no trail query, so a server's first ones meet code that is not yet compiled.
