# A forest for the riders that prediction does not suit

> **Overturned.** This forest was replaced: see [bunches](bunches.md).

## The problem

Phones that start from a cached place give about 3,000 of the city's 50,000 riders a split window, at 192 ms a search against 8 µs.
A lonely rider cost 0.35 ms at 80 km and 99 ms at 100, because sketches wrapped at 84 km. The engine had five special cases for such riders
([jumps.md](jumps.md), [distant-riders.md](distant-riders.md), [costly-queries.md](costly-queries.md)), and a C++ prototype of a
metric tree over whole paths took 0.25 ms. It needed 400 ms of upkeep a tick and 1.2 kB a path, which we could not afford.

Figures are CPU time on a shared 32-core AMD EPYC with a load average of 15 to 40, one run each, where the clean city took 375 ms a tick.
Differences under a tenth are noise. Counts are not.

## What differs from the prototype

**No head or tail is kept for a path.** A leaf of the main tree has a box round every point that its members have had in the head. A
load stretches it from the array of newest points. That is looser by a few ticks' driving, and needs no memory. A path that would
stretch it by over 1.5 km moves to a small tree, whose boxes are exact. The sketches are prediction's own.

**No balls.** A ball needs an upper bound on distances within every block of every path, in the clean city too, or else five epochs to wake.
Much of what balls gave the prototype has another cause: a block in which the rider leaps has its mean halfway, and bounds nothing.
Taking that block in pieces needs only each path's span, 2 bytes a block. What balls would still buy is under [What is left](#what-is-left).

**It sleeps.** Upkeep is about 90 ms a tick and 50 bytes a path, and the clean city pays neither.

## Steps

The everyday mix, with 250 country roads of up to 300 km. The first row had roads of up to 40 km, so few lonely riders.

| Step | Split, ms | Lonely, ms | Nodes and paths compared for a split rider | All matching, ms a tick |
| --- | ---: | ---: | ---: | ---: |
| From the roots in every tick, with one small tree planted in every load | 0.44 | 0.23 | | 2,780 |
| Keep the leads for the epoch, and plan them between ticks | 0.37 | 0.32 | 2,660 | 3,920 |
| Weigh a leaping path's two places by how long it stays at each | 0.26 | 0.27 | 1,540 | 3,160 |
| Leave paths that leap in the first or last block in the main tree | 0.25 | 0.23 | 1,000 | 3,190 |
| Cut at means instead of along a Z curve | 0.21 | 0.25 | 880 | 2,880 |
| A lasting small tree for each load, so its leads are kept too | 0.21 | 0.18 | | 2,680 |
| Skip lanes where they rule out under a third; sum distances by runs | 0.18 | 0.14 | | 2,250 |

Two designs that lose are in `MatchingBenchmark --designs` at `959febb`. `FOREST` predicts nothing, and `SEARCHING` keeps nothing between ticks but
the last answer.

| Everyday traffic, 400,000 vehicles, no country roads, side by side | All matching | A split rider |
| --- | ---: | ---: |
| **Prediction and the forest** | 284 | 0.13 |
| The forest alone | 605 | 0.13 |
| Afresh in every tick | 596 | 0.32 |

Beside the engine before it, the clean city took 336 ms against 322. It now also looks up each match's silence.

Six rules were broken on purpose (the span, the rounding, amendments, the guard, a new rider's trail, the unit), and the tests caught each.

## Wrong guesses

- I expected kept leads to cut a search fourfold, and at first they gained a sixth. Counting showed 2,400 comparisons in the small tree,
  against 150 in the main one. A path that leapt in its tail was grouped as much by the place it left, for a few ticks, as by where it stays.
- I blamed the Z curve for the 1,400 nodes that a search from the roots compares. Cutting at means saved a fifth. The rest is the price of
  seven kinds of path, each descended on its own.
- Landmarks give 98% of a long distance, so I expected lonely riders to be nearly free. But 1 km of error lets in 1,250 vehicles at the
  town's edge, and each is measured once an epoch.
- Waking the forest took 5 s in a process that had never run it, nearly all of it vector code in the interpreter. The warm-up's vehicles now leap.

## Probes

A region finds its own k best under the limit that it is sent, so the limit must be close. A quarter above the last score is 50 km too
far for a rider 200 km out. The guess now follows the score's rise, with a margin from how much that rise has varied, and a failed guess
grows in steps. A rider whose centre moves to another region takes its first guess from the probes that region had for it.

Probes still grow with the number of servers, which we had meant to prevent. With about 600 split riders among 500,000 vehicles there
were 1,300 a tick on 5 servers, 8,400 on 40 and 18,800 on 100, at 10 to 26 µs each. A lonely rider asks every region.

We found no exact way to spare those. Ownership follows the key, which bounds five sixths of a score. Any region within the other sixth may
hold a path whose newest points have leapt next to the rider, or a new trip, and only that region can know. For a rider 200 km out that is
the whole city. A promise that a region "has nothing for the next few ticks" assumes a speed limit.

## The end of an epoch

On five 4-core machines, everyday traffic took 12 core-seconds after an epoch's last tick and 3 after the others. The next tick or two were
often incomplete, and 200,000 to 340,000 paths changed region every five ticks, where the traffic itself moves about 35,000 an epoch.

**Lateness fed on itself.** Stepped in one process, where no plan is cut short, the same balancer was calm. A costly rider whose plan was cut off
searched from the roots in a live tick, and the cost model took that for its cost in every tick. So a late region looked dear, lost
paths in mid-epoch, and made the next one late. A search from the roots is now charged once an epoch wherever it falls. A map in
mid-epoch cost nearly as much as an epoch's end, so it must now gain seven ticks' work, which at W = 60 takes a strain of 2 and not 1.15. Riders that
missed a plan or a tick were also searched one by one, which kept a late region late. They now go in convoys like the others. This cause is inferred from per-tick
counts; the figures below do not test it.

**Keys were measured afresh**, though four of their five blocks had not changed. With 1.4M vehicles, 35,000 queries and roads of 300 km, in one
region, over five plans on a loaded host:

| | Distances a tick | Planning costly riders, CPU s an epoch | Kept, MB |
| --- | ---: | ---: | ---: |
| Whole keys | 17.8M | 4.8 | |
| Keep each block's exact sum, and stop once a path is out | 8.4M | 3.8 | 100 |
| Nor read or bound the points of known blocks | 8.4M | 2.9 | 100 |

I expected the first step to do most of it. Measuring fell by four fifths, but bounding each tick of the known blocks took a part back. What
remains is mostly the descent from the roots, which a new tree forces.

**Waking the forest was quadratic.** The tree's links were copied whole for each node beyond the last tree's size. The search that woke 1.5M paths
in a cold process took 7 to 9 s, and now takes 1.8.

The spike is smaller and has not gone. Ordinary riders' plans, each path's new block and the shards' keys cost what they did. Nine tenths of the last two
could be summed in earlier ticks, for about 100 bytes a path, which we did not try. Nor did we try refitting the tree instead of planting it.

## What is left

- **An even split with few other leaping paths.** Every vehicle along the way between the two places then scores within the landmarks' error, and tens of
  thousands are measured. Balls would rule them out by the leaf.
- **Size.** The forest brought about 700 lines more than the special cases took away, so `matching` grew by a sixth. Collecting
  prediction's sleepers from the forest would retire the grid, but the clean city would then pay for the forest.
