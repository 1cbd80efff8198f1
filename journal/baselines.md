# Baselines: a filter with GraphHopper, and a speed limit

## The problem

Prediction is only worth its code if it beats what a user could assemble from a spatial index and a router. The goal was
10 times less CPU. We also wanted a number for the source papers' idea, which the design had rejected on reasoning alone.
A weak rival proves nothing, so we profiled each and kept whatever made it cheaper. [Another entry](runs/figures-of-the-parts.md#baselines) has the final runs.

**The goal is narrowly missed.** The first engine was 6.6 to 7.6 times cheaper on the city. [Searching together](searching-together.md)
and a quieter machine brought that to between 8.5 and 10: the first engine gave 8.4 in one span of ten ticks on that machine. Seeds 61 to 63 gave
8.5, 9.6 and 10.0, with our tick at 350, 339 and 249 ms. A later day gave 8.3, 9.1 and 8.7 with no change to the steady path: the ratio follows how slow the host's memory is.

All figures are thread CPU on a 32-core AMD EPYC virtual machine whose load average was 40 to 120. The engines alternate
within each tick, so the ratios are steadier than the times. "Town" is 20,000 intersections, 80,000 vehicles and 2,000
queries, the city's density.

## Making the filter exact

- Real edges can be shorter than the straight line and some have length 0, so no single stretch factor makes map
  distance a floor. The filter borrows our repaired plane. A user would have to build that too.
- GraphHopper prepares with floats, stores shortcuts in thousandths, and raises a zero shortcut to 0.001. Whole decimetres
  as weights, and rounding the result, are exact up to 429 km a shortcut. `HopperRoutes` refuses anything longer.
- It refuses loops, which no shortest way between nodes uses. A distance between positions is the least of four node
  pairs and the direct way along a shared edge.
- Its search is subclassed to skip unpacking the path and to start with small tables.

We chose a counting-sort grid over a JTS tree because every mean moves in every tick. We did not measure JTS.

## Making it cheap

Each pair keeps a running sum whose terms start as gaps on the plane. A term becomes a road distance only while the sum is
under the k-th score. One run each in the town, seed 1:

| Version | Baseline, ms a tick | Ours | Ratio |
| --- | --- | --- | --- |
| First | 2,857 to 4,027 | 22 to 53 | 54 to 184 |
| Last winners checked by trip, and the reach widened in steps | 203 | 31 | 6.5 |
| Newest positions in flat arrays | 215 | 33 | 6.6 |
| Sums of both halves of the window in the grid (kept) | 174 | 31 | 5.7 |

The first row would have met the goal, and was a bug. When a winner's trip ended, its slot went to a vehicle far away. The
baseline scored that one as a winner, and searched with the huge bar that resulted. The answers were still right, so only
the stack dumps and the growing heap showed it. The last row borrows our own block sums, which is generous to the rival.

## The first engine's runs

| Load, 30 ticks | Seed | Tailwatch | Baseline | Ratio | Ratio if its cache never missed | Lookups, Tailwatch and baseline |
| --- | --- | --- | --- | --- | --- | --- |
| The city: 2M vehicles, 50,000 queries | 31 | 747 | 4,944 | 6.6 | 3.8 | 3.87M, 2.12M |
| | 32 | 624 | 4,756 | 7.6 | 4.4 | 3.86M, 2.12M |
| | 33 | 679 | 5,174 | 7.6 | 4.4 | 3.87M, 2.13M |
| | 41 | 703 | 4,741 | 6.7 | 3.8 | 3.87M, 2.12M |
| Nanjing: 600,000 vehicles, 15,000 queries | 31 | 208 | 1,131 | 5.4 | 3.6 | 1.22M, 0.55M |
| | 32 | 166 | 1,087 | 6.5 | 4.5 | 1.18M, 0.54M |
| | 33 | 167 | 1,087 | 6.5 | 4.4 | 1.19M, 0.54M |
| | 41 | 206 | 1,136 | 5.5 | 3.6 | 1.20M, 0.54M |
| | 42 | 181 | 1,116 | 6.2 | 4.2 | 1.20M, 0.54M |
| | 43 | 175 | 1,091 | 6.2 | 4.2 | 1.19M, 0.55M |
| Nanjing, `--scenario dirty` | 31 | 249 | 2,245 | 9.0 | 4.6 | 1.28M, 0.61M |
| | 32 | 212 | 2,144 | 10.1 | 4.7 | 1.24M, 0.60M |

## What we guessed wrong

- **That routing would dominate.** A route costs about 36 µs in the city, but the cache leaves only 59,000 a tick for 2.1M
  lookups. That is 2.1 s of 5 s. In the town's profiles most of the rest was cache misses on new pairs and the pair tables.
- **That a short run is fair.** The cache keeps warming. Over 1,200 ticks in the town, routes fell from 1,388 to 192 a tick,
  and the ratio by 200 ticks was 6.0, 5.3, 5.0, 4.9, 4.8, 4.8. So the benchmark also prints the ratio without the misses.
- **That we read fewer distances.** We read about twice as many as either baseline, and win on the cost of a pair and of a
  lookup. The baselines read a distance only when this tick's k-th score demands it. That may be room for our engine.

An earlier city run, before the last two rows above and two changes to the engine, gave 6.1, 7.0 and 6.7 in three spans of
10 ticks. The first seed of a process pays for compilation in its first span, which hurts the cheaper engine more: 5.4 in
the city and 4.0 in Nanjing. The published means include those spans. The third dirty Nanjing run hit our time limit.

Each engine starts with the other's data in the processor's cache, and the baseline's garbage is collected for free.

## The speed limit

We had only the papers' abstracts, so this is our reading. A pair's distance changes by at most twice the limit a tick. That
gives a floor for a candidate's coming scores, from its present gap or from the terms it has, and a ceiling for the winners'.
The candidate sleeps on a timing wheel until the two meet, 255 ticks at most. It shares the filter's running sums. If the
k-th score passes a ceiling that a sleeper relied on, as when a winner's trip ends, every path wakes.

The bound is weak at road speeds. At 32 m/s, a vehicle 1 km away could have been beside the rider 16 ticks ago, so its floor
is about that of a winner 130 m away, and all such vehicles need their terms summed. With no spatial index, every far path
also comes due in turn. In the town it cost 29 to 33 times our CPU. Forty ticks flatter it, as the first sleepers are still
waking: the second 20 cost 40 to 42 times. With 500 queries in Nanjing the append hides much of the gap, and the ratio was
6.4 to 7.1. The full city would need 5 bytes or more for each of 10^11 pairs, so we ran it with 100 queries.

Wrong results under the `dirty` scenario, where 1 position in 1,000 is anywhere:

| Graph | Seed | First 60 ticks | Next 60 ticks | Without the true first match |
| --- | --- | --- | --- | --- |
| Town, 200 queries | 1 | 2.0% | 3.5% | 48 of 24,000 |
| Nanjing, 200 queries | 21 | 1.6% | 3.5% | 92 of 24,000 |
| | 22 | 1.2% | 3.1% | 42 |
| | 23 | 1.9% | 4.9% | 59 |
| City, 100 queries | 21 | 1.1% | 4.0% | 93 of 12,000 |
| | 22 | 0.4% | stopped at our time limit | 0 of 6,000 |

The share was still rising. The engine cannot mark these results stale, because it does not look at the vehicles it has lost.
`BaselinesTest` has the smallest case: a follower whose first position is wild. We expected reports every 2 to 5 ticks to
break it too, as they also exceed the limit, but none of 24,000 town results was wrong: the bounds are loose enough to hide it.

## Against the forest

The manual's runs were seed 4711 (ticks 80 to 99), 4712 (70 to 99) and, for the town, 4713 (70 to 89). Seed 4711 ran first in its
process, and its ticks 70 to 79, at 886 ms and a ratio of 4.0, were left out because they include compilation.

## Due times from a speed limit: each run

CPU in milliseconds a tick, before the forest was built.

| Load, 40 ticks | Seed | Tailwatch | Baseline | Ratio | Lookups, Tailwatch and baseline |
| --- | --- | --- | --- | --- | --- |
| Town of 20,000 intersections: 80,000 vehicles, 2,000 queries | 31 | 26 | 759 | 29 | 159,000, 79,000 |
| | 32 | 23 | 748 | 33 | 156,000, 79,000 |
| | 33 | 23 | 764 | 33 | 155,000, 78,000 |
| Nanjing: 600,000 vehicles, only 500 queries | 31 | 53 | 340 | 6.4 | 40,000, 17,000 |
| | 32 | 43 | 290 | 6.8 | 39,000, 17,000 |
| | 33 | 41 | 291 | 7.1 | 37,000, 17,000 |

Those answers were all equal. **When positions jump, it is wrong and does not know.** One wild position puts a vehicle to
sleep for minutes, though it is back behind the rider a second later. In the `dirty` scenario 1 position in 100 is on a
wrong street nearby and 1 in 1,000 is anywhere:

| Nanjing, 200 queries, 120 ticks | Wrong results | Results without the true first match |
| --- | --- | --- |
| Seed 21 | 612 of 24,000 (2.6%) | 92 |
| Seed 22 | 508 (2.1%) | 42 |
| Seed 23 | 821 (3.4%) | 59 |

## Again at f0d3899

One run each on a busy host, for each 10 ticks in turn. No result differed. The clean city's ratios were 5.3, 7.4 and 8.0, so the goal of 10 is missed there. The everyday town's were 34 and 61.
