# Predicting which pairs come due

> **Partly overturned.** A key is now six blocks of eight ticks, and the turn takes five pauses: see [spread-turn](spread-turn.md).
> Sketches now slide in every tick, and pairs keep their terms: see [running-scores](running-scores.md).

## The problem

The city is 6×10^12 distances a tick by brute force. A prototype that planned every 10 ticks read 8.5M of them and took
0.60 core-seconds a tick, against 0.93 for searching afresh. The aim was 0.35, and half of the best fresh search.

On idle machines it takes about 0.34 core-seconds, against 1.08, so it meets the second aim and only just the first.
We first measured 0.70, against 2.1, and half of that was the machine. All figures but the last section's are CPU
milliseconds a tick from `MatchingBenchmark` on the city, on an AMD EPYC virtual machine whose load average was 20 to
130 on 32 cores. They cannot be set beside the prototype's. Variants ran at the same time as their control, once each,
and differences under about 7% are noise.

## The shape

**All queries plan at the epoch's end, not staggered.** Paths change owner then anyway. One grid serves a whole epoch,
and all sketches share block boundaries. The cost is one long plan in ten, which is off the critical path.

**Sketches are drawn once an epoch, not in the append.** Ten consecutive points lie on few edges, so the landmark
tables are missed far less often, and the append is little more than a store: about 45 ms for 2M paths.

**Pairs keep block sums, not terms.** Sixty terms for each of 2M pairs would take half a gigabyte. The block that
becomes the tail is read again instead, and only if the pair comes due.

**Evaluation is lazy in three steps**: sketch, then head and tail, then key. Per query and tick, 17 sketches are
compared, 3.9 paths are under the guard, 2.1 wake, and 0.36 have their key read. So reading the ten end terms first
spares five in six of the woken paths their fifty key terms.

## From 1,000 to 700

| Step | Load | Search | Plan | Total |
| --- | ---: | ---: | ---: | ---: |
| First version | 43 | 516 | 488 | 1,047 |
| Touch every needed cache line in a tight loop first; vector lane sums; 4-byte cells | 41 | 429 | 293 | 763 |
| Batched vector distances from the road index | 38 | 339 | 240 | 617 |

Those three ran at different times, and later runs of faster code gave 660 to 770 as the machine got busier. Keeping each
path's newest point in one flat array took the search from 398 to 362 and the load from 37 to 44, side by side.

My wrong guess was that this would be bound by arithmetic on many candidates. A collection compares only 165 sketches,
but each took about 100 ns. A test loop showed why: a random read in 1 GB took 392 ns alone, 48 ns in groups of 16 and
25 ns at best. The profile is now flat: distances about a fifth, then drawing sketches, reading points, the queries' own
state and comparing sketches at about a tenth each.

## Variants

| Variant | Search | Plan | Total | Control | Distances |
| --- | ---: | ---: | ---: | ---: | ---: |
| **As shipped**: epochs of 10, guard 25%, landmarks, vectors | 392 | 283 | 724 | | 3.88M |
| Epochs of 15 | 448 | 230 | 725 | 724 | 5.31M |
| Epochs of 6 | 364 | 441 | 859 | 724 | 3.10M |
| Guard 12% | 399 | 261 | 709 | 660 | 3.86M |
| Guard 60% | 387 | 323 | 758 | 722 | 3.95M |
| Repaired coordinates instead of landmarks | 549 | 346 | 944 | 722 | 8.59M |
| Plain loops instead of the Vector API, in the road index too | 422 | 439 | 911 | 721 | 3.88M |
| Riders searched in order of id, not of place | 426 | 259 | 730 | 721 | 3.88M |
| Paths stored in order of place | 355 | 210 | 642 | 694 | 3.88M |
| Searching afresh every tick | 1,984 | 93 | 2,125 | 728 | 45.50M |

Epochs of 10 and 15 tie, and 10 has less work after the close. The guard hardly matters, since a sleeper costs
almost nothing until it wakes. The horizon, guard, coordinate and storage variants were edits of a line or two, and are
not kept.

Storage by place was measured at its best: sorted at the first load, for free, and used for 40 ticks. The append became
scattered (78 against 50), and the gain left was 7%. Keeping that order means moving a gigabyte of paths again and
again, so we did not.

The fresh search is `SearchingEngine`, last in `959febb`. It shares the storage, the sketches and the once-an-epoch grid, starts from the
last k-th score with a 2% margin, and keeps its working state in the thread. Prediction costs 0.34 of it.

## Cold queries

A cold query first guessed 50 m a tick, where the city's mean k-th distance is 155 m, and took 6.8 rounds and 4.5
collections. Starting from the last score found on the same thread, a neighbour's, cut a tick of 50,000 cold queries
from about 3,340 ms to 2,940 ms.

## On idle machines

The code that took 719 took 330 on an idle virtual machine of 8 cores: load 19, search 190, plan 121. The profile
there was flat too. Exact distances were about a third of the search, and the way from a watch to its own pairs, five
dependent cache misses, about a seventh.

`Engine.expect` now walks that way for 64 queries at a time before any is searched. One run of each on five machines of
4 cores, in alternating order:

| | Search | Total |
| --- | --- | --- |
| Before | 204, 197, 213, 198, 238 | 371, 344, 374, 347, 560 |
| After | 159, 190, 222, 186, 176 | 286, 343, 645, 340, 316 |

The search was faster on four of five, and its median fell from 204 to 186. That is little more than the noise. The
totals of 560 and 645 come from plans of 299 and 401, with and without the change. [searching-together.md](searching-together.md)
explains those, and goes on to overlap a search's later waits.
