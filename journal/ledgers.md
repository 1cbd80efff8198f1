# Ledgers and gates

The aim was to halve the forest on five regions. **We took off a quarter in one city, and a third or more in a country.** That includes the shorter labels of road index 7, which gave about half of it.

We recorded every call to the five engines of a `PartitionBenchmark`, and played those to two builds at once on five cores of a very busy AMD EPYC. Times are CPU ms a tick under `engine.forest`, over 27 ticks.
They compare only within a row, so small changes were judged by counts. Every answer equalled the recording's.

| Traffic | `6d41591b` to this | The old forest to this, both on index 7 |
| --- | --- | --- |
| The everyday city, 2M vehicles | 2,150 to 1,630 | 1,490 to 1,250 |
| The country by day, at a third of its density | 2,170 to 1,230 | 1,340 to 1,050 |
| A fifth of the country at full density, another seed | 1,130 to 740 | 830 to 680 |
| The same with AVX2 | | 1,170 to 900 |
| The same, but each rider misses every third tick, as in an overload | | 1,400 to 800 |
| A third of the city, with a spot of jittering phones | 2,010 to 1,380 | |

## Where the time went

The old forest, in ms a tick. Upkeep was another 320 in the city and 370 in the country.

| Rider | Riders in the city | Own | Probes | Riders in the country | Own | Probes |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Flickering | 1,070 | 380 | 330 | 1,180 | 570 | 170 |
| Split by a stale fix | 3,170 | 300 | 150 | 3,170 | 490 | 100 |
| With a wild point | 960 | 95 | 27 | 1,270 | 190 | 39 |
| Lonely | 1,730 | 87 | 90 | 1,610 | 60 | 5 |
| Leaping over 80 km | 610 | 59 | 54 | 110 | 80 | 61 |

- The city's searches returned 108,000 matches a tick. For those they kept 863,000 scores, at two distances each, and measured 242,000 windows.
  A floor from each tick's readings would have ruled out two thirds of the first and half of the second. So the slack lets through more than the landmarks do.
- The last row is a few riders. One that leapt among three places on the motorways let 55,000 loose rows through in one region: a whole town on its way.
- Giving every search the true k-th score as its limit saved only a sixth of the centres, a third of the kept scores and windows, and 5% of the nodes.

## What each change gave

| Change | Gain by itself |
| --- | --- |
| **A ledger** for each rider. A path far above the k-th score takes a floor for each new tick, and its leaving terms are stored. Floors come before a window's distances. | Distances for kept paths from 1.7M to 400,000, and half the windows. About a tenth of the city's time and a sixth of the country's, on the old index. |
| A ledger outlasts eight missed ticks | The row for an overload, against the third |
| **Gates.** A rider outside a city is moved to its nearest gate, the way there is measured, and the city's rows are swept again. | The far riders' rows from 540 to 94, and their searches to a third of the time |
| Country roads are outside the walls too | An eighth of the city's windows, nearly all from its longest searches |
| **Spare slack.** Deviations from a stay cancel, unless the other path cuts it. | 22% fewer rows, and 15% fewer floors of windows |
| The trees' kernels carry their sums in registers | 88 ms to 63 |
| Leaves are boxed as they advance, bunches last 40 ticks and share 3, and rows are redrawn every 20 | Upkeep from 390 to 280 |

`VectorStayGaps.start` boxed a vector in some processes. Every vector there is now cast, and all are of one width. Four real servers' allocation profiles showed none.
Helpers that return vectors boxed 14 GB a tick, although the compiler was told to inline them.

## What failed

- **I expected a dozer to cost 40 ns, and it costs 100.** It reads three or four lines at about 12 ns each, and passes through six loops. Shorter labels then took away half of what the ledger had saved.
- A page for every entry took 980 MB in the jittering spot, against 380 now. It would have overrun the budget at full size, and riders beyond the budget search from nothing.
- The old dozers, which read nothing of their paths, beside the ledger: half the entries, a third more floors of windows, and the same time. Their code is in `6d41591b`.
- Fetching the next node while comparing this one was slower than fetching eight together: 149 ms against 118.
- Bunches of 100 m, other limits for dozing, idling and leaping, and more nodes on trust: each within 3%.
- A term over 2^31 dm was marked in a way that the trees could clear, and gave a wrong score in the next tick. Reading the code found it, and `ForestTest` now has such roads. Seven other rules were broken on purpose, in two batches, and each one's test failed.

Three were priced from the counts, and not built.

| Design | Why not |
| --- | --- |
| Floors that last some ticks, so that the trees are seldom walked | Without a speed limit they count a new tick as 0. A flickering rider's matches, and those of one that has just leapt, gain a whole leap in it. At most a tenth. |
| Riders that go down the trees together | It saves only the fetching of nodes, under a tenth, and needs costly searches in large steps, which an overload cannot rank. |
| Prediction's sketches as a floor before the ledger | They wrap at a few kilometres, and say nothing of flicker. About 7%. |

## What is left

The profile is flat. In the city, distances are 29%, the ledger and its floors 21%, the loose trees 20% and upkeep 17%. Each is bound by lines fetched at random. Nearly all but the sorting and planting still follows the close:
moving the leaving terms to the pause would fetch every ledger twice. Riders that flicker evenly are 6% of the costly ones, and a third of the searching.
