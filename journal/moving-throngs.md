# A throng as it forms, moves and breaks up

> **Overturned** by [a-cheaper-spot](a-cheaper-spot.md), which is in the product.

This goes on from [throngs](throngs.md), which was tuned on one region. **The change is not in the product.** It is `benchmarks/moving-throngs.patch`, which was finished too late for 0.5.0 to be proved on real servers.

## The problem

We ran the city on five servers of a shared machine, with seed 77 and `--wrong-place from=40,ticks=70`. In 70 ticks 98.96% were on time. The stale results came in two bursts, and a run that ends before tick 120 misses some.

| Ticks | What happens | Stale results | Core-seconds of matching a tick |
| --- | --- | ---: | ---: |
| 94 to 104 | The spot fills the window | 22,300 | 7 to 9.5 |
| 105 to 109 | It stays | 0 | 4 to 4.8 |
| 110 to 120 | It breaks up | 20,500 | 6 to 11 |

We counted and timed each kind of search on five regions, and found four causes.

1. **Paths that come in mid-cycle stay outside the tallies.** They become sleepers, no sketch rules them out, and every rider pairs with them. A tallied search takes 70 µs, and about 1,000 in the ticks in which a region fetches paths. One region never shows that.
2. **Nobody can become a member after the break-up,** because "packed" is judged by the newest tick. Those left outside become pairs, and their new terms are far distances.
3. **Riders leave the forest too late.** A probe there took 110, 165, 175, 250, 620 and 1,470 µs in the last six ticks before the window was full. Thousands then start their tallies together.
4. **A tick in the district has 7,000 ends,** where one on the spot has 100, and each rider goes through them all.

## The design

Newcomers become members at once, and every tally covers all members. "Packed" is judged in the middle of the window. A scattered tick takes its floors from the members' own readings. In a packed one, riders on a stretch share the floors from its two ends.
A rider that jitters in a known throng joins it once the forest takes 100 µs.

## Results

`PartitionBenchmark` on five regions, fed a recording of the city with the whole crowd and a sixteenth of the other vehicles. Cells are core-seconds a tick over ten ticks, from one run each on a very busy AMD EPYC.
**The same build varied by up to 70% between runs.** All three seeds were used for tuning. The digests of all results were equal in every build.

| Seed 77, each row adding to the one above | From 80 | From 90 | From 100 | From 110 |
| --- | ---: | ---: | ---: | ---: |
| The product | 0.9 | 3.8 | 4.0 | 8.8 |
| Newcomers, the window's middle, and any rider joins early | 2.1 | 4.0 | 1.2 | 3.9 |
| Readings in scattered ticks | 1.4 | 2.7 | 1.1 | 2.2 |
| Shared floors | 1.1 | 1.5 | 0.9 | 1.9 |
| Only riders that jitter join early: **the patch** | 0.9 | 2.7 | 0.6 | 1.5 |

| The product, then the patch | From 80 | From 90 | From 100 | From 110 |
| --- | ---: | ---: | ---: | ---: |
| Seed 11, which jitters | 0.4, 0.5 | 3.0, 2.0 | 3.1, 0.6 | 7.9, 2.3 |
| Seed 2, a circle, run side by side | 0.6, 0.6 | 1.6, 1.3 | 1.1, 1.1 | 2.0, 2.2 |

With seed 77, the busiest region's worst tick of the break-up fell from 4.3 core-seconds after the close to 0.5. As the spot forms it hardly fell: 2.2 to 2.1.

## What failed

- **Letting any rider join early** was best for seed 77, but doubled the circle's cost as it formed. Its riders got hundreds of pairs each, whose far distances the forest reads more cheaply.
- Barring only riders that travel still let in a few hundred on the circle.
- Letting in those that stand quite still too gave 3.0 from tick 90, against 2.7.

## What is untested

The engine's tests pass with the patch. Its one run on real servers was starved of cores, and does not count. It has not been timed on the everyday city, the country by day or forty regions, nor run without the vector module or in the simulation.
No test fails if newcomers are left outside again, or if the rule for joining breaks.

## What is left

- Two fifths of prediction's time at the spot is then far distances for pairs, from hub labels, one at a time. The forest's `Field` might read them more cheaply.
- The balancer moves the spot's paths in every epoch, and each arrival costs every tally a window.
