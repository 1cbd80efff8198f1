# Riders that leap with a crowd

> The first option below was built later, for [throngs](throngs.md).

> **Partly overturned.** Sketches that cover the whole window replaced the floors for pairs' ends: see [running-scores](running-scores.md).

## The problem

In the `wrong-place` scenario a district's phones all report one far spot, or go round one small circle, and later recover at once. With 1M vehicles, 16,000 of them on a circle of 136 m, a tick
rose from 2 core-seconds to 55 as the circle filled the window, and the old build ran out of a 10 GB heap.

These riders leap, so they went to [the forest](bunches.md). Its floors err by the slack, which is about the circle's size, so each rider scored every path on it. Yet their matches leap with them and
score a few metres a tick, and a sketch's six blocks tell one side of the circle from the other.

## Options

| Design | Verdict |
| --- | --- |
| Keep every score of rider and path, and add two terms a tick from a table of the spot's few points | Not built. It is a third way of searching, with 300 MB of sums for 2,500 riders and 30,000 paths. It is the only one that would help with jitter. |
| Sketches as a further floor in the forest | Not built. Each rider would still look at every path in every tick. |
| **Leave them in prediction** | Built. A leap says nothing by itself. What matters is whether the k-th score is under the forest's slack. |

## What each change gave

`TapeBenchmark --scenario wrong_place --vehicles 1000000 --queries 25000 --seed 2`, in core-seconds a tick on a busy machine. A usual tick takes 2.

| Change | Worst tick as the circle fills the window | Worst tick of the recovery |
| --- | ---: | ---: |
| None | over 55 | |
| Riders with close matches may have 8,000 pairs | over 16 | |
| They are never given up for leaping. Readings give floors to the ends of many due pairs, and far pairs are read in order of their source. | 6 | 13 |
| Pairs keep those floors | | 12, and a third less in the five ticks after |
| A second collection among thousands of sketches looks twice as far | | 7, beside 7.9 without |

We first took the cost for the number of pairs, and it was the distances. While ten ticks of the district are left in the tail, 2,000 keys look alike, and their tails lie kilometres apart. A far pair took 5 µs
where a near one takes 20 ns.

Paths with the very same window are now hidden beyond the 117 lowest ids whether they stand or move, which covers phones that all copy one signal.

## What is left

With seed 11, half of the phones jitter at random over the spot. All of those score within a third of each other, so no floor from means can part them. They stay in the forest, where 540 riders
keep 8M scores and a tick takes about twice the usual. A try at prediction for them is dear, so after one they wait three more cycles.
