# Bunches, stays and a search from the roots

> **Partly overturned.** Loose paths no longer keep traces: see [stays](stays.md).

This replaced the first [forest](forest.md), whose last commit is `ba40abe`. Its loose paths have since become [stays alone](stays.md).

## The problem

We added flickering phones to the simulator first. In one region of the everyday city the worst search then took 670 ms, and with flicker
alone 1.7 s. An epoch's turn took 16 to 27 core-seconds, as every costly rider searched from the roots in it.

Figures are CPU time for 2M vehicles and 50,000 queries with 250 country roads, replayed from a recording on five cores of a shared 32-core AMD
EPYC. Each is one run, and the same code varied by a fifth. Counts are exact. Every variant's answers equalled the first forest's.

## Counting before designing

For 40 to 120 riders of each kind we took the true k-th score and counted, by brute force, the paths that each floor lets in. The cells are mean / worst.

| Rider | Steady paths: block means | Lanes in every tick | Exact, less 160 m a tick | Leaping paths: block means | Lanes in every tick |
| --- | --- | --- | --- | --- | --- |
| Split | 29 / 349 | 14 / 148 | 12 / 84 | 15 | 10 |
| Lonely | 966 / 4,129 | 965 / 4,129 | 12 / 22 | 66 | 58 |
| Flickering | 35,249 / 523,275 | 739 / 42,705 | 150 / 1,231 | 1,839 | 22 |
| Shared id | 162,695 / 1,038,226 | 1,299 / 30,003 | 165 / 3,891 | 10,150 | 21 |
| Shared id, flicker alone | 407,712 / 1,681,782 | 95,504 / 1,548,101 | 672 / 11,471 | 4,018 | 656 |

So there were two problems. Steady paths tie falsely, because landmarks err between two far places, and only exact distances part them. Leaping
paths are parted well by landmarks, but only tick by tick: means over a block hide the pattern.

## Options

| Option | Verdict |
| --- | --- |
| More landmarks | Not built. An error e over a distance D admits a strip about √(eD) wide, so four times less error only halves it, for at least four times the sketch. |
| Landmarks at the rider's places | Not built. A path has no lane for them, and finding one is the exact distance. |
| Searches that split or stop | Not built. It would not lower the total, and the region now runs each search as a step of its own. |
| Tethers beside the first forest | An earlier trial: 1,239 more lines, no gain in the mean on everyday traffic, and a worst search of 87 ms. Bunches keep its idea, with no odometers and no change to the index. |
| **A new forest, searched from the roots** | Below. |

| Step | Search | Plan | All, ms a tick | The turn | Worst search |
| --- | ---: | ---: | ---: | ---: | ---: |
| The first forest | 3,650 | 1,620 | 5,420 | 16,200 | 670 |
| Bunches, and loose paths with their lanes in every tick | 7,000 | 480 | 7,620 | 4,800 | 81 |
| Stays; keep every needed score; keep junction distances | 3,690 | 520 | 4,370 | 5,250 | |
| Blocks in pieces, with spans as axes of the tree (dropped) | 9,280 | 650 | 10,150 | | |
| One vector loop a node; larger batches; no spans in sketches | 2,970 | 470 | 3,580 | 4,740 | about 50 |

The worst times leave out collector pauses of 150 ms, which hit ordinary riders too. Laying loose rows out in the tree's order then took 7% off the search,
side by side. On 40 regions, not measuring the centres of a search's first 24 nodes took 15% off probes.

## What failed, and wrong guesses

- I expected 1.4 core-seconds from the first version, and it took 7. I had priced arithmetic, and the cost is cache lines: about 10 ns each at best. A trace of 1 kB
  takes 75 ns in the cache and 300 out of it. Each later step reads fewer lines.
- Keeping only the best 2k + 8 scores left a wild rider measuring 135 paths a tick. Keeping all that were needed left 11. Remembering junctions took a lonely
  rider from 447 labels to 19.
- Taking blocks in pieces cut the rows that reach the stays from 3,670 to 800, but not the nodes, as nearly every node holds some path with a wide span.
- Parting leaping paths by the block of their leap, as the first forest did, doubled the nodes opened: 400 to 530 against 225 for a split rider. Plain halving
  across the widest axis was the best of six orders.
- Keeping a score for three searches after it was last needed, or four times as many junctions, gained 2%, which is noise. Tighter guesses of a probe's limit gained 5% at most.
- We meant to search before the close, with the oldest tick masked. By the profile that would halve the work after the close and add a quarter to the total. But on
  five servers it is the time between ticks that runs out.

## The turn

The turn fell from 16 core-seconds to 5, and an epoch's first tick was still the stale one on five 4-core machines. The handover, the shards' keys, prediction's
new key and the planting all fell between the same two ticks. Nothing ties the engine's epochs to ownership's, so they now start six ticks later, and the forest outlives one
rebuild and is planted in a third tick.

These are everyday traffic with mobile delay on five 4-core machines, one run a row, each with its own seed. Other parts changed between the rows too, and the hosts were busier in the later ones.

| Engine | On time | p50 / p99, ms | Matching, core-s | The dearest tick's |
| --- | --- | --- | --- | --- |
| All at the turn | 99.51% | 487 / 868 | 4.6 | 7.7 |
| Planting three ticks later; two runs | 99.03%, 99.90% | 522 / 909, 504 / 844 | 5.6, 5.4 | 9.0, 8.6 |
| Epochs six ticks later too | 99.93% | 647 / 885 | 6.3 | 10.2 |
| The same, later | 99.33% | 676 / 909 | 6.7 | 10.6 |

The search after the close is bound by CPU: it shares four cores with the next tick's positions, the collector and the compiler. So the goal of 150 ms needs about a quarter of the work.

When 5,000 riders jumped at once, the last row's build was 99.69% on time. The tick of the jump was whole. The stale ones came 16 to 38 ticks later, when the windows were split about
evenly and matching took 7 to 11 core-seconds.

## Balance

With 16 regions stepped in one process, a moving hot spot gave a busiest region of 1.31 times the mean over the worst 10 ticks. A map is in force for up to 13 ticks
after its profile, and nothing paid for cold searches. Charging each new query for a successor gave 1.21, with half as many vehicles. With rides of 15 to 45 s it gave 1.65 against 1.68: the
first ten ticks of such a change pass before any map can start.

A replay of rush hour on 16 processes stayed under 1.2, but for one tick in which one server spent 150 ms more, which made 1.85. We suspect its forest woke. In one
process we saw twelve wake at once in clean traffic: a new query whose region had few paths nearby took a k-th score of 22 km as its limit, and probed them all. A new query now
looks 800 m first. A second replay stayed under 1.15 while the crowd moved. Before that it reached 1.59, again
from single ticks on single servers, while other work shared the cores. A failed guess now tries 800 m too; we did not replay that.

## Tests

We broke five rules on purpose: the slack, a node's reach, a stay's ticks, the rounding, and the reuse of slots. The flicker test caught four. Its fleets are too small for a node's centre to be
measured, so `BunchesTest` checks the reach itself.

## What is left

- A rider that flickers evenly between far places compares about 10,000 loose paths, and such riders are half of all search time.
- A probe costs about 22 µs, and a lonely rider probes every region, so 40 regions do twice the work of five.
- Keeping scores for five more searches did nothing for probes on 40 regions either. We suspect new costly queries, whose limit from home is loose, but did not count them.
- The engine has 240 more lines than with the first forest, and the road index 130.
- The traces of loose paths have no bound of their own on the heap.
