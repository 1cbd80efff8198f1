# A thousand riders far from everyone

> **Overturned.** Bundles and the frontier are gone: see [forest](forest.md).

## The problem

The goal was 2% of riders whose tenth neighbour is tens of kilometres away, at no more than twice the steady city's matching. The
`countryside` scenario could not show it. Riders are vehicles too, so the city had room for only eight that lonely, and the other 992 were
2.5 km from each other ([jumps.md](jumps.md)). Each of the eight cost up to 10 ms a tick, and we feared 10 s for a thousand.

So the city got 125 country roads of 20 to 40 km, with eight riders near the far end of each. Every other road is a loop, so that a
rider has two ways into town and no trick for dead ends can pass. The tenth match is then 20 to 42 km away for all of them.

The old engine took 2.2 times the steady tick, and its worst search took five to seven times the steady one. The fear was wrong by
a factor of twenty: most of the eight riders' 10 ms had been bounds that all distant riders share.

## Where the time went

A key is 50 of the 60 ticks, so at 30 km it rules out only what lies over 6 km deeper in the city than the tenth match. Nearer than that
the head and tail must be bounded too, and since anything may jump, afresh in every tick. One collection did this, on average:

| Strips | Large bundles | Small bundles | Sketches | Paths bounded tick by tick | Kept |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 170 | 286 | 547 | 1,611 | 420 | 150 |

## What was tried

The machine was busy, so the measure is the share of profile samples in lone searches, which are almost all distant. One run each, in order.

| Change | Share | Kept |
| --- | ---: | --- |
| None | 52% | |
| Bundles' middle sketches side by side; a box reads a point again only after an amendment | 45% | yes |
| Newest points from the flat array. Boxes fell from 11% to 7% | 47% | yes |
| No boxes for large bundles | 47% | no |
| **The frontier** | 36% | yes |

**The frontier.** Keys hold for the epoch. So a collection notes what only ends ruled out, about 200 bundles, and the paths that
got past them. Later ticks check those boxes and bound those paths, and scan again only if a box has come too near, as when one of
its paths jumps towards the rider. It assumes nothing about speed. The frontier also makes it worth collecting between ticks, which builds the
epoch's shared bounds there: the worst search fell from 1.1 to 2.1 s to 0.5 to 0.6 s.

Not built:

- **Searching from the road's gate.** On a dead end the ranking is that of a rider parked at the gate. It fails on any loop.
- **A Dijkstra ball round the rider.** Paths are indexed by their mean place, which need not be near any of their points.
- **Inflated boxes with a list of escapees.** It needs a landmark lookup for every position in the region, to save a check of 200 boxes.
- **A box for each tick**, so that one jump spoils a tenth of a bound. We expected jumps to ruin the boxes, and measured first: with
  `--jumps 0.001` a tick took 700 to 740 ms against 520 to 640. A jump within the city does not bring a box near a rider outside it.

## Old against new

`379fec2` and `1b5de02` in turn on a quiet 32-core AMD EPYC without AVX-512, with a fresh seed for each run. CPU ms a tick.

| Scenario | Old | New |
| --- | --- | --- |
| Country roads | 998, 847, 978 | 695, 631, 623 |
| Its worst search | 1,973, 1,410, 2,016 | 959, 959, 825 |
| Steady | 516, 437, 430 | 403, 432, 423 |
| Teleports | 3,376, 3,576, 3,524 | 3,744, 3,525, 4,269 |

Teleports look worse, but their cost follows the seed. On one seed, side by side with half the city, the worst 20 ticks took 2,894 and 2,594.

On five server processes the scenario cost 1.85 times the steady matching. Probes to other regions probably account for the rise from the engine's 1.5.

Six rules of the frontier and the boxes were broken on purpose. The tests caught five. They miss keeping a frontier whose collection ran
out of budget, which matters only if the guard fell in that same collection.

## A find on the way

Those runs allocated 407 MB a tick where ours allocated 23. Only AVX-512 has an absolute value of long vectors, and elsewhere the compiler boxes
them: 100 bytes a distance. With `max(x, -x)` and `-XX:UseAVX=2`, the town allocates 0.9 MB a tick instead of 16, and takes 13.4 ms instead of 16.5.
