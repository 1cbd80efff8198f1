# No dear tick

This changed the cycle of [prediction](prediction.md) and the planting of [the bunches](bunches.md).

## The problem

One pause in ten drew every sketch and collected every query's pairs, and another planted the forest. With ten cities that tick took 22 core-seconds where others took 4 to 7, and
ran into the next. A key of five blocks of ten expires in the very tick in which the next is known, so the turn could not be put off.

## The turn

A shorter key leaves ticks in which two keys serve. These figures are from a first draft, as the mean CPU over the old one's, and then the dearest tick over the mean.

| Key | Clean | Everyday |
| --- | --- | --- |
| Five blocks of 10 | 1, 4.7 | 1, 3.5 |
| **Six of 8** | 1.21, 1.45 | 1.21, 1.34 |
| Seven of 7 | 1.23, 1.31 | 1.26, 1.22 |
| Five of 9 | 1.27, 1.31 | 1.27 |
| Four of 10 | 1.65, 1.35 | 1.52, 1.07 |
| Two groups of queries, each with its own index | 1.47, 2.24 | 1.41, 2.04 |

Six of 8 is the cheapest, and keeps step with the epochs in which paths change owner. A sketch has a ring of seven blocks, so both indexes share it. It costs a fifth more on clean traffic, as turns come a
quarter more often and the key's floor covers 48 ticks of 60.

We guessed that a lower guard would win some of that back. With 25%, 15% and 9% the clean city took 726, 719 and 723 ms: what the turn saves, the collections after the close spend.

## The planting

With the turn spread, the pause that planted took 1.65 times the mean, so it became the tick that set the p99. New bunches are now made beside the old in the three pauses that the turn leaves.
Measuring a window path by path, and leaving out paths known to leap, also took a third off it. Loose rows are drawn afresh an eighth at a time.

| Everyday city | Dearest tick over the mean | Mean, side by side |
| --- | ---: | ---: |
| Planted in one pause | 1.65 | |
| **In three, every 8 ticks** | 1.21 | 4,810 |
| In three, every 16 | 1.32 | 4,680 |

Planting half as often saves no more than its older slacks cost the searches.

## What is left

Clean traffic has no planting to fill the other three pauses, so its dearest tick cannot be under 1.3 times the mean, and we measured 1.54. Summing sketches tick by tick would fill them, at the price of a
cache miss for each path in each tick.
