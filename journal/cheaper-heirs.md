# What a lost zone costs its heirs

This goes on from [own-results-first](own-results-first.md) and [planned-moves](planned-moves.md). The aim was three ticks' worth at most, with one team, near the limit.
**It is met at half size on one quiet machine, and missed on ten separate ones.**

## One loss, tick by tick

The day on ten separate servers of 4 cores, before these changes. Three lost power just after the close of tick 0. Times are milliseconds after that close, and CPU is a survivor's mean in that second, of 4,000.

| Tick | On time | What the survivors did | Matching | Serving paths | Optimising compiler | Idle |
| ---: | ---: | --- | ---: | ---: | ---: | ---: |
| Before | 100% | Loaded by 90, and searched by 480 | 780 | 40 | 60 | 2,160 |
| 0 | 56% | Own searches ended by 420. Elections ended at 416 to 519, and the map came at 746. | 614 | 277 | 195 | 1,029 |
| 1 | 8% | Read and loaded their inheritance until 2,158 to 2,331. The trace does not part the two. | 409 | 548 | 194 | 963 |
| 2 | 15% | Plans went on until 2,455 to 2,790. Few could still search. | 1,441 | 76 | 173 | 557 |
| 3 | 42% | Cold queries. Plans ran 145 to 1,164 ms into the tick. | 1,160 | 70 | 282 | 557 |
| 4 | 59% | The same, by up to 824 | 1,319 | | 323 | 471 |
| 5 | 71% | By up to 906 | 1,256 | 64 | 244 | 626 |
| 6 | 75% | By up to 827 | 1,455 | 70 | 158 | 847 |
| 7 | 91% | By up to 143 | 1,661 | 58 | 326 | 691 |

That is 4.0 ticks' worth, of which 1.6 came after all paths were loaded. The plans' late ends were not profiled there. In one process they are the forest's: see below.

## The roofline

`TakeoverBenchmark` steps six regions in one process, and loses two. These are CPU microseconds on a busy machine, from one profile each.

| For each inherited | Least, and why | Was |
| --- | --- | ---: |
| Path, at its shard | 0.3: 60 codes in 60 columns, 1,000 bytes read at a third's density, and 90 sent | 1.3 |
| Path, to load | 0.6: 490 bytes stored, 60 readings and 56 places from about 14 cache lines of roads | 2.8 |
| Path, for the forest | 0.4: one distance for each of about eight edges | 0.9 at once, and 7 more over ten ticks |
| Cold query by night | 6: k windows of 60 terms, 600 distances | 24, with 640 distances |

The least are counts of bytes and misses, not measurements. So the forest had the largest gap. Arrivals were made loose, and then searched and sorted as such. Being many, they also started a build of everything, after which every costly rider was nearly cold again.
None of that could be broken off.

## What was built

**Many arrivals get pivot clusters of their own,** in the tree that serves. The old ones keep their centres and slacks, and no build follows. They are measured in slices. A hurried pause leaves them, a search that is broken off keeps its slices, and only searches of the forest wait.
A first forest is made the same way, so the build that nothing could break off is gone.

**A load takes its slots in one step** for each shard. With four threads, a lock for each path was a third of the load, which one thread never shows. Sketches are summed tick by tick across paths, and paths are described in order of road.

**A shard works out each heir's change once,** on all cores, where it did so in turn and then again for the reply.

**No map goes by reports that [lack the lost paths](bugs/failover/map-drawn-without-the-lost-paths.md).**

| Each by itself | Before | After |
| --- | --- | --- |
| Mostly the forest: matching in the ten ticks after the loss's own, in usual ticks. Three seeds, in turn. | 13.6, 12.9, 11.9 | 9.5, 10.2, 9.8 |
| The twelve ticks of the return, in which the maps moved different numbers of paths | 18.4, 20.2, 14.3 | 13.8, 12.3, 15.7 |
| The loss's own tick, with all three changes | 4.3, 4.0, 3.9 | 3.4, 3.5, 2.9 |
| Loading 281,000 paths on four threads, CPU ns a path. The median of 14, in one run each. | 3,074 | 2,443 with the sums and the order, and 1,617 without the lock too |
| The same, wall ns | 989 | 858, and 541 |
| Serving a path to four heirs on one thread, ns. Three pairs, side by side. | 1,233, 1,110, 1,397 | 1,095, 1,080, 1,211 |

The last is near the noise: in `TakeoverBenchmark` serving took longer after the change than before, in two pairs of three. Its gain on several cores was not timed. Both builds' results had the same digests in every tick.

Half the day on ten servers of 2 cores of one quiet machine, in turn, with the first three changes and nothing else. The zone was the control leader's, and was away for 15 s.

| Seed | Before: servers lost | Ticks lost | In the next 45 | After: servers lost | Ticks lost | In the next 45 |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 41 | 3 | 1.81 | 0 | 4 | 2.49 | 0.45 |
| 42 | 4 | 3.58 | 0.14 | 4 | 2.00 | 0.02 |
| 43 | 4 | 4.96 | 0.47 | 4 | 2.52 | 0 |

The first pair is not alike. The processes' CPU over whole runs fell by 6% in the median, but the host's speed varied by more. Every run's four samples equalled the oracle.
With the changes to delivery, the log, drains and the stop as well, one team lost 0.67 by day and 1.21 and 0.95 at half the peak. Those three runs are in the table below.

## What lost, or was not built

| Option | Verdict |
| --- | --- |
| Pivot clusters for one arrival in 16 | A tenth that arrive in every tick gave riders new centres each time: 312 distances, where `HotspotTest` allows 300. It is one in eight. |
| A first search from the last result's score or matches | Not built. A cold query already reads only 640 distances, and its matches alone take 600. Collecting, which a hint could shorten, is a fifth of it. |
| Inherited paths that wait beside the engine, so that no tick waits for them | Not built. Near the limit the same work must come from a small spare, so a third is lost for longer in place of everything for a tick. We estimated 0.25 to 0.75 of a tick, for a second roster and regions under different maps. |
| Put the inheritance off to the next tick if the map comes late in this one | Not built. It gains only while reading and loading take under about 1.3 s, and a tenth of a tick on average, by estimate. |
| Large reads on threads of their own, which yield: `benchmarks/rebuilding-threads.patch` | They share the live threads with delivery. It gained in both pairs at the peak, but by day no pair was alike, so it is not shown. |

| Half size, ten servers of 2 cores, four lost | Live threads | Their own |
| --- | ---: | ---: |
| The peak, seed 54 | 1.21 | 0.95 |
| The peak, seed 55 | 0.95 | 0.51 |
| The day, seed 51 | Two teams: 0 | 1.62 |
| The day, seed 52 | 0.67 | Two teams: 0.04 |
| The day, seed 53 | Two teams: 0.17 | 1.24 |

## What stands in the way

On ten separate machines, with all but the fix of the reports, a zone cost the day 5.2 ticks and the peak 3.9, in one run each. Only the day was traced.

- **A zone that is lost in two steps is inherited twice.** The maps came 370 ms apart, and heirs finished reading and loading for the first before they asked for the second. The last load ended 3 s after the first close.
- **The read and the load still hold up the next tick.** On the quiet machine they ended 730 to 2,190 ms after their own tick's close, and the next tick lost 11% to 100%.
- **Matching gets a third of the cores** while it catches up: 1,100 to 1,400 ms of 4,000. The compiler takes 200 to 300, and background work up to 480.
- **On servers of one core** matching had an eighth of the process in the ticks after a loss, which cost 8.3. We suppose that the compiler had the rest. The run with a profiler crashed at its start.
- **Some of a pause still cannot be broken off.** For 860,000 paths on four fast cores, the start of a build takes 100 to 150 ms, and sorting the loose paths 35 to 50.
