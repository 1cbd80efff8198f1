# Following a hot spot on forty regions

This goes on from [sharing-a-spot.md](sharing-a-spot.md). The aim is a busiest region within 1.4 times the mean over any 10 ticks. **It is missed.** [the-cost-of-regions.md](the-cost-of-regions.md) goes on from here.

## The runs

`PartitionBenchmark` with 40 regions, 400,000 vehicles and 10,000 queries on 75,000 intersections. With `-DwrongPlace=vehicles=6,from=30,ticks=70` the spot has as many vehicles as the whole city's.
Seed 11 stays on its spot, and 22 goes round it. The machine was shared, the engine changed between the rows, and each is one run. Regions this small reach 1.3 to 1.8 with no spot at all.

The first four cells are the busiest over the mean, in ten ticks. The last two are CPU milliseconds a tick over ticks 30 to 119.

| Seed | Design | The start, from 30 | Until the centres have met, at worst | The end, from 100 | From 110 | The mean region | Each tick's busiest, after the close |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 11 | Before | 2.05 | 2.31 | 1.47 | 1.48 | 42 | 82 |
| | A map every 4 ticks | 1.56 | 2.19 | 1.49 | 2.61 | 49 | 93 |
| | That, with stripes | 1.64 | **1.50** | 1.31 | 1.43 | 69 | 98 |
| | The product | 1.73 | 2.45 | 1.35 | 1.59 | 44 | 83 |
| 22 | Before | 2.58 | 3.18 | 2.02 | 1.94 | 45 | 96 |
| | The product | 1.57 | 2.53 | 1.93 | 2.30 | 49 | 99 |

Only the start is better in both seeds.

## Stripes come near the aim, and lost

`Stripes` deals the spot out to all servers, four thin stripes each. Whatever its cost then does, it does to all alike, so nothing has to be foreseen.
But every rider of the spot must then get k matches from every region. The ratio fell because the mean rose by two fifths, and the busiest region, which results wait for, took as long as before.

## What was mended

- **A map in mid-epoch could hardly ever be drawn.** Its report comes in the last tick before an epoch. No report counted while that epoch's map was planned, and on forty regions every epoch has one. So a rise waited up to 13 ticks, not 8.
- **Allowing it made a map every 4 ticks**, and moved three or four times as many paths. We first blamed idle servers, then a report that followed the warm-ups, then times that included the last map's loading. All three are ruled out now, but that was not enough.
  In a small region one costly rider's first search passes any ratio, so such a map now also needs an excess of 20 ms.
- **The dearest regions predicted a tenth of their time.** Once the centres have met, each rider pairs with most of a region's paths. The model charged only the pairs that were kept, and not the whole windows read to make them, which is all
  of the work when the memory budget keeps none. Those regions were learnt as servers up to twice as slow, and then stood nearly empty. With such windows charged, the three dearest predicted 1.5 to 1.6 times their time, as ordinary regions do.

## Tried, and dropped

| Idea | Result |
| --- | --- |
| A sixth of the margin on a probe's guess | As many lookups |
| Taking a dear region for dearer still, as its cost is rising | 2.9 against 2.5 as the centres met, and 1.6 against 2.0 after |

## What is left

As the centres meet, a region's cost can grow fivefold in 8 ticks, and a map is 5 behind at best. Giving paths away also seems to relieve it less than their share, since each probe still wants k matches.
A lower ratio needs a spot that is cheaper to match.
