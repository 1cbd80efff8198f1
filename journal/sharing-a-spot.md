# Sharing a spot that is too much for one server

## The problem

In `WRONG_PLACE`, 1% to 2% of the vehicles and 5% of the riders report one far spot for a minute or two. It has three stages.

| Ticks from its start | The paths' centres | Their cost |
| --- | --- | --- |
| 0 to 45 | Jump a sixth of the way in each epoch, so they land in another region each time | About a third more than everyday traffic, in all |
| 45 to just after the end | Lie within metres of each other | Up to four times everyday traffic. Floors prune little, and the cost can triple within an epoch. |
| The next 45 | Go back | As in the first |

## Two ways

**Cut it.** A cut is a key and then a vehicle id, so a map can divide even one point. Each server has a part of the spot's paths, and every rider there probes all of them.

**Share it.** Several servers hold all of the spot's paths, and divide its queries. Nobody probes for those paths, and load can shift without moving any. But each holder loads and indexes all of them.
[forty-regions.md](forty-regions.md) dismissed that on paper.

Both run in `PartitionBenchmark`, as `cost` and `share`. `SharedSpot` uses the product's regions and balancer. It takes as the spot the ranges that are both crowded and six times as dear a path as the city.

Half of the city on 16 regions, seed 11, with the spot in ticks 85 to 154, on a busy machine. Cells are all regions' CPU milliseconds a tick, and the busiest over the mean.

| Ticks | Cut | Shared | Probes a tick, cut and shared |
| --- | ---: | ---: | ---: |
| 70–79, before it | 1,910; 1.18 | 1,960; 1.27 | 28,200; 25,700 |
| 80–89 | 2,270; 1.44 | 2,130; 1.38 | 29,200; 26,100 |
| 100–109 | 2,520; 1.27 | 3,430; 1.38 | 32,200; 23,500 |
| 120–129 | 2,480; 1.22 | 3,250; 1.55 | 31,400; 29,000 |
| 130–139, as the centres meet | 4,340; 2.21 | 5,140; **1.44** | 34,600; 29,600 |
| 140–149 | 8,980; 2.81 | 19,360; 6.83 | 38,100; 28,500 |
| 150–159 | 9,500; 1.63 | 9,280; 2.75 | 40,800; 23,800 |

On 40 regions with seed 21, which goes round a circle, sharing took 4,900 ms against 4,590 in ticks 90–99, and 5,700 against 4,510 in the next ten. Its busiest was at 1.63 and 1.85, against 2.24 and 1.30. It moved six times as many paths.
Cutting by count left the busiest at 22.7. Those runs were stopped before the centres met.

## Why cutting is in the product

- Sharing saves up to 42% of the probes, but those are the cheap ones. A probe's work is the paths that it scores, and that is the same wherever it is done.
- The spot moves in each epoch, so every holder loads and indexes it again each time. That is the third more in the first stage.
- Sharing did better just after a sudden rise, as its queries are spread already. But a rider from outside then asks one holder about the whole spot, and the cost model, which charges paths, no longer says which server will pay.
  A balancer made for sharing might cure that. It would not cure the upkeep.

## What the balancer needed

- **A probe that kept nothing was charged to every path alike.** In a crowd the memory budget drops what probes keep, so the dearest work was smeared over the region. The balancer gave cheap paths away, and one region stayed at three
  to four times the mean through two maps. Such time now goes where the region's other riders spent theirs.
- **Work that the model missed was learnt as a slow server.** One region took 2.44 times the mean with a predicted 1.02. Its paths were then handed on at that low price, and overloaded the next. Time beyond 1.15 times what is
  expected is now added to the region's paths.
- **A map in mid-epoch kept the next epoch from getting one**, as no report counted while a map was planned.

With these three, a quarter of the city on 40 regions and seed 21 had its busiest at 1.85 as the spot started, 1.87 and 1.70 as the centres met, and 1.19 to 1.43 otherwise. They were not measured one by one. The table above
has only the second of them.

## A second round of probes, which lost

A guess must allow for the rider's leap of 20 km, so we expected regions to score many paths that lose. We asked the regions that had supplied the last result first, and the rest only under the k-th score that they gave.
On 40 regions with half of the everyday city that took 9% off the probes' time and 4% off all matching, and in the spot's first stage nothing. Searching the rider's own region first had already brought most limits down. It costs
every costly query another round trip, so it is not kept.

## Still open

A map takes effect 5 to 8 ticks after the report that called for it. So the busiest server is above the aim of 1.3 as the spot starts, and far above it when the centres meet. The keys show that meeting an epoch ahead.
Charging a crowd for its riders times its paths would spread it in time, and has not been tried.
