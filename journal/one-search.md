# One search a tick in place of shortlists

> **Partly overturned.** Kept scores and dozers became [ledgers](ledgers.md).

This overturns [shortlists](shortlists.md), whose last release is `e565b5a`. The aim was to take costly riders and the forest's upkeep from 2.7 core-seconds a tick to 0.9.
**We halved them, which misses the aim, and more of the work follows the close.**

Figures are CPU ms a tick under `engine.forest` in a profile, for one region of the everyday city from `TapeBenchmark`, on three cores of a busy AMD EPYC. Equal runs differ by a tenth or more,
so small changes were judged by counts. Every answer equalled the old build's.

## The roofline

The work is bound by cache lines. At 7 ns a line:

| In a tick | Count | Lines each | Limit | Measured |
| --- | ---: | ---: | ---: | ---: |
| Loose nodes opened | 1.6M | 19 | 210 | 250 |
| Labels | 380,000 | 16 | 45 | 270 |
| Windows | 146,000 | 16 | 15 | 160 |
| Kept scores, centres, members and the riders themselves | 440,000, 260,000, 2.4M, 8,000 | | 40 | 290 |
| Upkeep | 2M paths | 2 | 30 | 290 |

Only the first row is near its limit. The others are chains of misses: a label takes 300 ns to fetch with nothing else done.

## What each change gave

| Change | Gain |
| --- | --- |
| *Dozers*, slacks that lose the ticks that leave, and centres near junctions | 7% of all matching, alone |
| A tree for each kind of loose path, with *outlines* for the erratic | 6%, alone |
| Readings that tell long roads apart | 4%, alone |
| Kernels for labels and windows | 2%, alone |
| Those four together, which were timed alone on a Xeon | 2,610 to 2,030 |
| **No shortlists.** One place for four, no margin on the bar, no open term in the floors, no steps and no movers. Probes get dozers too. | 2,030 to 1,490 |
| Bunches that last half a window, and loose rows that stay in their leaves and are sorted every fourth tick | Upkeep from 500 to 310, but searches a tenth dearer: 1,490 to 1,380 |
| Only paths that leap exactly once in the split tree | 9% fewer nodes |
| [Landmarks for each town](towns.md) | Nothing in one city, and half in a country |

Two faults came to light:

- **A planting made the next tick's searches 2.3 times as dear**, as new centres let other paths through. Both sets of bunches serve for seven ticks, and riders go over by lot.
- **In about half of all processes the compiler boxed a vector** in `SourceHubs.meet` or `VectorField.measure`, for good. `meet` took from 90 to 380 ms, which we first put down to alignment and then to the cache.
  The process uses two species, so the compiler's profile cannot name a result's class. Casting only the stored vectors still boxed in 4 processes of 9. With every vector cast, those two boxed in none of 12.
  `VectorStayGaps.weighBoxes`, which has no casts, did in one.

## The trade-off

Old and new side by side. "All matching" includes the gains of prediction, whose work also moved towards the close.

| Load | The forest | All matching | After the close |
| --- | --- | --- | --- |
| Everyday city, one region | 2,610 to 1,270 | 3,750 to 2,000 | 790 to 1,530 |
| Half of it on five regions, another seed | 1,230 to 700 | 1,950 to 1,290 | 740 to 1,030 |
| A fifth of it on 40 regions | 760 to 450 | 1,210 to 850 | |
| A quarter city with a hot spot | | 990 to 490 | 210 to 370 |
| Nanjing with 300,000 vehicles, in turn | | 310 to 190 | 70 to 130 |

Shortlists served only a rider's own region. On five regions, where probes are half of the searching, they took about 190 ms off the 540 that the forest spends after the close, and added about 270 to the total.
The total decides what load five servers hold, and an overloaded region makes no shortlists anyway. So we gave up the latency: on five real servers, one run each, the city's p99 rose from 330 ms to 438, while matching fell from about 4.5 core-seconds to 3.7. Shortlists for riders with one place only would be the middle way, and are not built.

## What failed

| Option | Result |
| --- | --- |
| Columns for the junctions ahead of a rider, as 85% of labels follow a new junction | 30% fewer labels, but twice the sources to spread. For large memories only, 11% fewer labels and 10% more sources. |
| A small hash table for a path's hubs | The probing cost what the misses had |
| Hubs' rows on cache lines outside the heap; labels in huge pages | No gain above the noise |
| Fetching a leaf's second stays only if a row passes; fetching a cursor's arrays ahead | The same |
| Bunches of 100 m, a life of 18 ticks, sorting every second tick, other limits for dozing, idling, leaping and straying | Each within 3% by the counts |

## What is left

- Riders that flicker evenly are 7% of the costly ones and over a third of the searching. Thousands of paths between their two places really do score nearly the same.
- Riders with a wild point are a seventh, and their matches are ordinary neighbours. Prediction could keep them.
- Riders do not share their way down the loose trees, as a region searches costly ones singly. In the pause that had saved a third of a node's time.
- By night about 300 riders on the motorways keep a server's forest up. That is 37 ms of the engine's 610.
