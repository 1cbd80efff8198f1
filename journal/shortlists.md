# Searching costly riders before the close

> **Overturned.** The forest is searched once a tick, after the close: see [one search](one-search.md).

This replaced the search of [the forest](bunches.md), whose last commit with the old search is `c06c42b`.

## The problem

With everyday traffic, three quarters of all matching waited for the close, while half of the cores idled before it. Prediction had been given up for the riders that cost the most.

## The design

A costly rider is ranked in the pause, as if every vehicle stayed put and the rider were at one of up to four places. After the close only the newest term can differ, by at most the
rider's distance from the place and the path's step. Steps are measured. [matching.md](../docs/matching.md#the-forest) has the argument.

In the everyday city 7,900 riders list 27 paths each, out of 230 that they must keep scores for. 6,000 of the 2M paths are movers in a tick, and 1% of the lists prove nothing.

## What it gave

`TapeBenchmark`, one region, everyday city, CPU ms a tick on a machine that others kept busy. Equal runs differ by 10%. Each of 3.56M answers equalled the old build's.

| | After the close | In the pause | All |
| --- | ---: | ---: | ---: |
| `c06c42b` | 3,120 | 1,100 | 4,230 |
| A first draft, for AVX-512, W ≤ 64 and full labels only | 700 | 3,380 | 4,080 |
| The one search, with [the spread turn](spread-turn.md) | 720 | 3,850 | 4,570 |

On five separate machines the median from close to subscriber fell from 598 ms to 352, and matching rose from 4.9 to 5.9 core-seconds. One region had hidden that: see the next section.

## Probes get no shortlists

A region does not know a probe's next limit, so its guard must allow for the rider's whole leap. `PartitionBenchmark`, five regions, 600,000 vehicles, side by side:

| Shortlists for | Probes' searches, ms a tick | Windows measured | Busiest region after the close, ms |
| --- | ---: | ---: | ---: |
| Every probe that floors do not dismiss, in another run | 410 | 57,000 | 95 to 110 |
| Probes that found a match last time | 280 | 60,000 | 105 to 140 |
| **No probe** | 180 | 41,000 | 120 to 165 |

The old build's busiest region took 240 to 255. Total CPU is what limits the load, so we took the last row.

We also tried to tighten the limit that a home sends, by taking the k-th score to rise as it did last time while the rider stays between the same two places. It lost: four times
as many queries had to be asked again, and twice as many shortlists failed. The best matches of a split rider are mostly other phones that leapt, so the score does not move smoothly.

## What else was tried

| Option | Result |
| --- | --- |
| Reading ahead for ordinary riders in every pause | Clean city: 50 ms less after the close, for 160 more before it. Each pass over 50,000 queries misses the cache for all of their state. It is now done only in the turn. |
| Labels copied to the heap by place, short labels through gate junctions, and AVX-512 kernels for a window | In the first draft. They took 470 MB, and gained no more than the noise. Plain loops over the index file work for every map and processor. |
| 256 riders go down the loose tree together, under estimated guards | Kept. It took a sixth off making the lists. |
| Writing the rings in the pause | Kept. A load's appends fell from 59 ms to 30. |
| Keeping an idle score for four searches, not one | A fifth fewer windows measured and a fifth more scores kept, in the same time. It is three, as measuring was dearer on other machines. |
| Guards that last ten ticks | Not built. Their 8 km margin keeps 1.7 times the paths, for an estimated gain of 7%. |

## Overload

Shortlists need idle time, and an overloaded region has none. Three things make it degrade to the old cost and come back by itself:

- The forest is settled even in a hurry, on all threads. The next load would have to do it anyway.
- A checked list leaves the kept scores a tick behind, and a skipped pause two. The ring still holds the point that has just left, so the next search catches up, and need not measure every window again.
- A costly query that a tick had no time for starts again in the pause, and one that has a shortlist ranks before those without.
