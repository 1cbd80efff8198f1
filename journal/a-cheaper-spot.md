# Equal work by a cheaper hot spot

This goes on from [moving-throngs](moving-throngs.md) and [following-a-spot](following-a-spot.md). The aim was 99.99% on time in a hot spot, with the busiest server within 1.3 times the mean.
**Five servers come near it, and forty regions miss it by far.** The balancer was not changed.

Unless a table says otherwise, figures are thread CPU time from one run of `PartitionBenchmark` on a very busy AMD EPYC, where equal runs differ by up to a third. The digests of all results were equal in every build.

## Where the unevenness comes from

The benchmark now splits the busiest region's time over the mean in two. *Over its epoch* is what a better map could cure. *With level epochs* is what would be left in a tick if every region's epoch cost the same.
Cells are the median tick, with the worst in brackets. The spot is seed 77's in the whole city, from its 45th tick on five regions and its 55th on forty.

| Load | Regions | Build | In a tick | Over its epoch | With level epochs |
| --- | ---: | --- | --- | --- | --- |
| Everyday | 5 | Nearly the last | 1.14 (1.33) | 1.12 (1.12) | 1.11 (1.26) |
| The spot, for 85 ticks | 5 | Before | 1.37 (2.38) | 1.22 (1.93) | 1.23 (2.67) |
| The spot, for 45 ticks | 5 | After | 1.23 (1.80) | 1.15 (1.37) | 1.19 (1.65) |
| The spot, for 35 ticks | 40 | Before | 1.96 (5.04) | 1.55 (3.34) | 1.52 (3.10) |
| | 40 | After | 2.08 (2.74) | 1.81 (1.92) | 1.53 (2.38) |

So everyday work is even, and the cost model is good. The worst ticks were the spot's own: its cost rose fivefold within an epoch, which no map can follow. We did not measure the share of single dear riders.

## What made the worst ticks

Jittering phones have nearly one centre, so each epoch deals them out anew among the regions that share the spot. A quarter or more change owner, and every rider's tally must take in each arrival's window.
We ported `moving-throngs.patch` first. Two fifths of its searching in a full spot was still distances to the ends of stretches, since each of the 60 ticks had its own table, and a new stretch emptied it.

## The design

- **One set of roads for all ticks.** The exact distances from any stretch to their ends are kept, so a tick of a tally starts with two vector loops and no lookup. A member elsewhere is a *stray*, with only its readings.
- **Members that leave are closed up,** and tallies follow the new numbers. Before, all tallies started again once three quarters had left.
- **The forest uses tallies too,** for riders that jump or are far away.
- **A rider gets a tally once it has paid for one** in windows read, by what one costs in its region.
- **A narrow guess.** A probe's limit allowed for the rider's whole jump, 18 km in every tick of a forming spot. It now goes by the k-th score's own recent rises, and falls back to the wide guess.

These runs have the city's crowd in a quarter of the city, on five regions. Cells are core-seconds a tick as the spot fills the window, stays and breaks up, and then the busiest region's worst tick after the close.

| Build, each adding to the one above | Seed 77, jittering | Seed 11, a small spot | Seed 2, a circle |
| --- | --- | --- | --- |
| Before | | 4.4, 5.3, 7.5; 5.9 | 1.8, 1.7, 2.7; 1.3 |
| The old patch, in place of all below | 4.0, 3.4, 3.5; 2.2 | | |
| One set of roads, and closing up | 1.8, 1.1, 2.0; 1.7 | | |
| Tallies in the forest | 1.8, 1.3, 2.8; 2.6 | 3.1, 1.6, 17.4; 14.2 | 1.6, 1.3, 8.8; 10.1 |
| No bystanders' roads, and paying for a tally | 2.0, 1.5, 1.6; 0.7 | 2.3, 1.2, 2.0; 1.1 | 1.4, 0.9, 2.2; 0.7 |

Tallies in the forest show no gain of their own here. They were kept because they find a hotspot before it fills the window. The last build was not tried without them.
The narrow guess, side by side on 24 regions in an earlier build, took a tenth off the probes' time and a seventh off the lookups before the centres met. Under ten such guesses failed in a tick.

The whole city with seed 77, in core-seconds a tick over ten ticks:

| Regions | Build | Filling | Full | Breaking up | Worst tick of the busiest |
| ---: | --- | ---: | ---: | ---: | ---: |
| 5 | Before | 5.1 | 5.4 | 10.5 | 6.9 |
| | After | 3.5 | 2.8 | 3.3 | 1.2 |
| 40 | Before | 11.3 | 32.6 | 23.3 | 2.2 |
| | After | 7.2 | 10.3 | 12.5 | 1.1 |

## On real servers

The city on 5 × 4, on a machine of its own, with seeds that nothing was tuned to. The builds differ only in this entry's changes, and ran in turn. Only the spot's worst 44 ticks are counted, so a whole run's share is higher:
`benchmarks/scorecard hot-spot-five --warmup 50 --ticks 44 -- --seed 31 --wrong-place from=15,ticks=65`. Cells are before and after. Every run saved all timely positions, and its 60 samples equalled the oracle.

| Seed | Exact and on time | p50, ms | p99, ms | Cores: matching | All | Busiest over ten ticks, at worst |
| --- | --- | --- | --- | --- | --- | --- |
| 31, jittering | 97.59%, 99.98% | 831, 598 | 885, 860 | 8.8, 7.8 | 13.8, 11.8 | 1.34, 1.34 |
| 44, a circle | 99.89%, 100% | 430, 428 | 913, 786 | 7.5, 6.8 | 11.5, 10.2 | 1.34, 1.40 |
| 59, jittering | 96.83%, 99.83% | 844, 444 | 868, 856 | 11.0, 7.4 | 15.2, 10.6 | 1.38, 1.40 |

The host held the first run back for four times as long as the second. Matching took over twice what it does in one process. These builds could form two teams, which would explain that and much of the ratio, but the runs did not record whether they had.

## What failed

| Idea | Result |
| --- | --- |
| Any 24 paths on an edge may join a hotspot | Downtown's queues brought their roads, and those more vehicles. Every rider then measured its way to a thousand stretches: the fourth row above. |
| Judging by one tick | Phones that flicker to the city's default point founded one, and the everyday city took up to nearly twice as long. Five ticks now count. |
| Founding with 100 paths, four to an edge, for regions that have little of the spot | It took ordinary streets for a hotspot, which then had no room for the real one: a worst tick of 10 s on five regions. |
| Leaving riders in the forest, with tallies | 2.9 core-seconds in a full spot, against 1.3 with prediction |
| A tally for every new rider on the spot | The circle's riders need none, and paid 0.4 ms each |

## Other traffic

Five regions, side by side, on new seeds and three fifths of a city or less. Cells are CPU milliseconds a tick over the last 50 ticks.

| Build | Everyday | The day | The night | Clean |
| --- | ---: | ---: | ---: | ---: |
| Before | 1,045 | 993 | 428 | 207 |
| After | 981 | 982 | 433 | 212 |
| With a patch for adopting clusters, which was merged later | 1,074 | 966 | 403 | 210 |

**Matching without a spot is no cheaper.** The patch lets pivot clusters adopt paths that have stopped jumping, puts their centres on junctions, and scores those with a kernel of their own. That gave 4% in one region, and nothing that shows on five.

Crowds that are no such spot were run on the whole clean city: `EVENT_CROWD`, `PARKED_TIES` and `RUSH_HOUR` took 449, 495 and 444 ms, against 439, 519 and 452 before.
A fifth of the day, with a city's spot and seed 13, took 2.0, 1.3 and 1.6 core-seconds as that filled, stayed and broke up, against 3.7, 3.1 and 7.0. The ten ticks before were dearer: 1.5 against 1.3, with the busiest at 1.49 against 1.15.

## What is left

- On forty regions, those with under 400 of the spot's phones have no hotspot, and their riders track nearly all of them. A map that kept the spot on fewer regions, or dealt it out by vehicle id, would also end the arrivals.
- Riders that jump probe about 28 of 40 regions each, which is half of all matching there with no spot at all.
- A region with much unforeseen work is learnt as a slow server, and was left with about half a share for 20 ticks.
- The warm-up has no hotspot, so a server's first one meets code that is not yet compiled.
