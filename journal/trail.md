# Trail queries

**The search was rebuilt in [trail-rows](trail-rows.md), which overturns the last three sections here.**

## The problem

A real tail stays some cars back, and the same-tick score loses it: downtown, a follower 30 s behind is in the top 10 about 6% of the time ([meaning](../docs/meaning.md)). A trail query compares each point of a path
with all of the rider's last window instead. It must be exact on any number of regions, and must cost a cluster without such queries nothing.

## The rider's older places

A trail has 2W places, and a region's path has W.

| Option | For | Against |
| --- | --- | --- |
| Paths of 2W for every vehicle | No new message | Doubles the regions' memory and every move, for all users |
| Send riders' histories with their paths | No extra round trip | Shards would have to know the queries, and a new query's rider is already there |
| **The region asks the rider's shard once** | Costs only trail queries, and is a function of the sealed log like any read | A new or moved query waits for one more round trip after the close |

A place never changes during a trip, so later paths carry the trail on. The region drops it whenever the rider's path arrives anew, which covers new trips, moves and new generations alike.

The log already kept enough for the wall clock at windows up to 100, since that clock searches only the newest ticks. The manual clock computes old results again, and keeps a third window. A standby counts 3W − 1 ticks
as whole only while a trail query stands, so other clusters switch as soon as before.

## The search

The predicting engine's sketches have no bound on how far a block's points stray from its mean, which a trail needs because it is not convex. Adding one would cost every path in every region. So the trail search has an index of its own,
drawn from nothing every 12 ticks, and only in regions that are asked.

`PartitionBenchmark` with `EVERYDAY`, k = 10 and `-Dmeasure`, on four shared cores of an AMD EPYC, one run each. The figures are CPU milliseconds of matching a tick, from tick 85 on.

| City | Regions | Plain | Trail |
| --- | ---: | ---: | ---: |
| 125,000 intersections, 500,000 vehicles, 12,500 queries | 5 | 725 | 2,241 |
| 30,000 intersections, 120,000 vehicles, 3,000 queries | 3 | 165 | 461 |

Four fifths of that is reading terms. In the small city a search has 69 candidates, keeps 11 kB, and reads 157 terms. A query has 1.4 searches a tick, with its probes, so it keeps about 16 kB. Admission charges it as k = 2k + 20,
which allows 32 kB at k = 10. The rest is for the rider's trail and the outlines.

| Terms of a search | For |
| ---: | --- |
| 20 | Candidates that keep all their terms |
| 24 | Those that have rested |
| 113 | New ones: 2.7 a tick, at 42 terms each |

New candidates come with a new key, so the tick after it took 950 ms a region, against 260 for the others. The pause now reads them, as far as it has time.

## What failed

- **Counting the unread blocks' floors while reading**, to dismiss a new candidate sooner. It read 169 terms a search, against 157. The floors are far under the true terms, and one that leans on them lasts only as long as its key, so more candidates woke.

## What is left

- Floors come from boxes on the plane, which know nothing of the roads between. The landmarks' readings may dismiss many more of the new candidates.
- All of a region's queries change key in one pause. Keeping two keys would let them take turns, as predictions do.
- A query that is about to move is not warmed in its next region.
