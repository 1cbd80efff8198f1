# The work that only regions make

## The problem

For a quarter of the everyday city, the forest counts 169 ms of work a tick on one region and 298 on five. In five real servers, probes are over a third of all searching.

Runs are `PartitionBenchmark` with 500,000 vehicles and 12,500 queries on a busy machine, one run a cell. *Work* is what the forest counts, which the machine cannot disturb.

## Fewer maps and fewer ranges

A map was drawn at 1.03 times the mean, but regions differ by 1.1 under any map. So every epoch had one. Where cores were shared, one map moved half of 4M paths, which were not fetched in time and cost 2 to 3 ticks.

| Design | Work, ms, for three seeds | Maps in 45 ticks | Busiest over the mean, median |
| --- | --- | --- | --- |
| Before | 304, 274, 294 | 6, 6, 6 | 1.11, 1.10, 1.10 |
| A map at 1.1 | 292, 273, 285 | 5, 1, 3 | 1.12, 1.10, 1.11 |
| That, with a new boundary five times as dear, and larger scraps joined | 288, 260, 275 | 3, 3, 3 | 1.10, 1.14, 1.12 |

The product is near the last row. It tolerates 1.1 only while that holds up a tick by under 25 ms, so full servers are still levelled closely. Boundaries are dear only below 1.3, or a spot would not be cut out.
Joining larger scraps failed the test of nearly full regions, and was left out. No server gains over 150,000 paths by one planned map.

## Tighter limits gain little

| Limit of a costly rider's probes | Work |
| --- | --- |
| The true k-th score, from an earlier run: the roofline | 21% less, and about 9% of all matching's CPU |
| The last matches' scores, moved on by their own two terms, for riders over 100 µs | 3% less, and no less CPU |
| The last score plus its recent swings, for riders over 300 µs | 0.5% less. In a hot spot, where limits were up to half too high, no less CPU. |

The dear riders flicker between places, so their next matches are not their last ones. Neither was kept.

Searching all costly riders in order of place, and not by cost, made them 4% cheaper by day. That is 1% of matching, and would give up the order that an overload needs.

## A hot spot's riders counted as ordinary

Only riders in the forest reported a cost. One that prediction served in a crowd took up to 10 ms in each region, and still went first, 64 to a step. Its city's share was not charged for it, and it gave no notice of a move.
A predicted rider over about 120 µs now reports its cost too.

| Spot of 30,000 phones, from tick 30 to 100 | Regions | Busiest over the mean: the start | As the centres meet | The end | Dearest ten ticks, CPU ms a tick |
| --- | ---: | ---: | ---: | ---: | ---: |
| Jittering, before | 5 | | 2.10 | 1.27 | 11,900 |
| With at most 1,000 pairs, and then the forest | 5 | | 2.06 | 1.40 | 1,960 |
| With tallies, and this change: the product | 5 | 1.26 | 2.09 | 1.26 | 1,450 |
| Jittering, before | 40 | 1.75 | 2.83 | 2.20 | 9,200 |
| The product | 40 | 1.58 | 3.94 | 1.63 | 5,500 |
| Going round, before | 40 | 1.79 | 2.31 | 1.69 | 2,750 |
| The product | 40 | 2.03 | 1.55 | 1.50 | 1,840 |

The fall in CPU is the engine's. **The aim of 1.4 is still missed.** Forty regions here share one heap and may keep 25 to 33 MB each, so the jittering rows include searches from nothing that a real server would spare.

**Foreseeing the spot failed.** Its phones' newest points show it a window before their centres meet. We charged 1 ms for each rider that had leapt to a square kilometre with two dozen others.
That found both kinds of spot, and nothing in the ticks before them. But two of five regions again held nearly all of it as the centres met, and the ratio was 1.99 and 2.26, against 1.5 to 2.1 without. Why the maps did not keep it apart was not traced.
