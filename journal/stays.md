# Stays in place of traces

> **Partly overturned.** Loose paths have a tree for each kind, and lanes are called readings: see [one search](one-search.md).

This changed the loose paths of [the forest](bunches.md), whose last commit with traces is `959febb`.

## The problems

A loose path kept its lanes for every tick, and admission allowed for a tenth of paths being loose. When all leapt, a path took 2,250 bytes and was charged 750.
What riders in the forest kept between ticks had no bound in total.

And everyday traffic cost ten times the clean city. We recorded every call to the engine, for one region and for five of 40, and replayed it to two builds at once on
the same five cores of a busy AMD EPYC. Pairs of runs repeat within about 5%. Each of 2.7M answers equalled the old build's.

## The roofline

What a search must do when it starts from the roots, at the cost of each step that a regression over 50,000 searches gave. A node is 15 to 23 cache lines, and a label 10 to 20.

| For one search | Nodes, 170 ns | Kept scores, 240 ns | Paths measured, 1.2 µs | Labels, 600 ns | Riders | ms a tick |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Flicker | 945 | 402 | 51 | 121 | 1,330 | 520 |
| Split | 374 | 77 | 10 | 45 | 3,420 | 410 |
| Lonely | 385 | 143 | 5 | 12 | 1,780 | 200 |
| Wild point | 187 | 178 | 9 | 52 | 890 | 100 |

Ordinary riders, new queries and upkeep take another 1,100. So four times the clean city, 1,500, leaves 400 for these four rows. The exact distances alone take 670, and
follow from the bunches' slack: every path within about 170 m a tick of the k-th score must be measured. **We missed the goal, and this design cannot reach it.**

## What each change gave

| Change | One region | 40 regions |
| --- | --- | --- |
| Four stays a path, compared 16 at a time, in one tree that each load sorts; leaves skip the queue | all matching −21% | −20% |
| Bunches of a warm search skip the queue | lonely −35% | −2% |
| A cold search takes bunches first | new queries −18% | cold lonely probes −16% |
| Keep 32,768 scores and 4 MB of rows, under one bound for all riders | flicker −14% | −4% |
| **All, side by side with the old build** | **0.66 of all matching, 0.59 of the search, 1.44 of the load** | **0.74** |

Flicker fell to 0.38, lonely riders to 0.53 and split ones to 0.81. The worst search took 39 ms. Ordinary riders cost what they did. Forty regions cost 1.53 times one.
A later pair of runs, with the floor from each tick that is described below, gave 0.74 for one region, where ordinary riders' cost, which has not changed, read 1.09.

The order of rows matters as much as their form. Weighing a stay's ticks at three times the gap between the stays opened a quarter fewer nodes than weighing them at once that gap.

## Other traffic

All matching against the old build's, with 300,000 vehicles, before riders kept more. Samples equalled the oracle.

| Flicker as usual | Ten times the share | A tenth | One place | Up to 60 | Within 2 km | Anywhere | Everyday, in Nanjing | Clean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.86 | 0.85 | 0.98 | 1.03 | 0.94 | 1.03 | 1.07 | 0.88 | 1.00 |

Where few other paths leap, the time goes to bunches that tie, and stays gain nothing.

With a tenth of the fleet leaping among up to 60 places anywhere, **stays alone were 22 times slower than traces**. Such paths have more slack than score. Their lanes are now read tick by tick from the
path itself, which brought it back to 0.97. That costs everyday traffic up to 6% on 40 regions, which the table of changes leaves out.

## What lost

| Option | Result |
| --- | --- |
| Two stays a path | 25% dearer on 40 regions |
| The near table for a field's corners, and columns only for far sources | 5% to 9% dearer. Nearly every search still needs some label. |
| Bunches of 100 m, or of 400 m | 25% and 11% dearer |
| A lower or a higher limit on slack | 7% and 3% dearer |
| A tree for each kind of leaping path | 10% to 20% fewer nodes, 3% of all; not built |
| Drawing the epoch's sketches in order of place | The roads stay in the cache and the paths do not: 29% dearer |

We reasoned about two more, and built neither.

**Floors that stand for an epoch.** A split rider's score is about 17 times its leap, and any path can gain up to two leaps on the k-th in each tick. Four ticks need a guard 25% to 50% above the score, which
opens about 2.5 times the nodes, and spares no exact distance. Letting a measured path sleep fails too: each planting changes its centre, and measuring it again costs what ten ticks' terms do.

**Searching before the close.** Only the loose tree's part can move, as a rider's new point decides the rest. That is about a fifth of the work after the close, for a seventh more in all.

## Tests

We broke seven rules on purpose. The tests caught both roundings, the second pair's box, a new tick's slack, the cap on a pair's sums and the floor from each tick.
They missed one, that a pair at the cap is not carried into the next epoch, which matters only at W = 2 on roads of 100,000 km.
