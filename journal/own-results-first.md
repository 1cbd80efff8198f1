# After a crash, own results first

This overturns the recovery in [planned-moves.md](planned-moves.md). [Cheaper heirs](cheaper-heirs.md) follows it up.

## The problem

A crash at the peak cost 1 to 2.7 ticks' worth of results on five servers, though the dead one had only a fifth of the riders. A recovery's map made every region drop its tick and read its inheritance.
So all results waited for the slowest heir.

The floor is what needs the lost ranges: their own riders, and the costly riders of the others, who probe everywhere. That is about 0.3 of a tick on five servers, for as long as nobody holds those ranges.

## Two ways

**A warm second holder.** Every path is also held by the server that would inherit it. `SecondHolders` does that with the product's regions, as `twice` in `PartitionBenchmark`.

**A cold takeover that holds up nothing else.** A survivor goes on with its tick under the old map, and reads its inheritance meanwhile. It then loads that, and searches again for the queries that have no result.

The everyday city at 300,000 vehicles on five regions, stepped in one process, with `-Dcrash=81`. Cells are CPU milliseconds, in one run each. Both gave the same results.

| | Cold | Warm |
| --- | ---: | ---: |
| Matching in a usual tick | 403 | 549 |
| Serving paths in a usual tick | 15 | 25 |
| Probes in a usual tick | 3,744 | 2,985 |
| Paths moved in a usual tick | 1,164 | 7,984 |
| The crash: reading the lost paths, at all shards | 64 | 13 |
| The crash: the busiest heir, from the close | 147 | 135 |

We had expected loading to be most of a takeover. It is the cold queries: with every path in place the busiest heir is hardly quicker. Keeping those warm too would be doing all matching twice.
So the second holder costs a third more in every tick, and twice the memory for paths, to save about 25 ms in a crash. It lost.

## What the order gained

Four servers of one core, with 300,000 vehicles, on a shared machine. A server went silent at four moments of a tick. Cells are ticks' worth lost in the next five seconds, in one run each.

| Crash, in ms after a close | Before | Own results first, two runs |
| ---: | ---: | ---: |
| 100 | 1.50 | 0.68, 0.42 |
| 300 | 1.77 | 0.57, 0.65 |
| 600 | 2.28 | 2.03, 2.94 |
| 800 | 1.72 | 1.11, 0.66 |

In the traced run three of the four had only two heirs, as the last victim had no region yet, and on one core the compiler competes with a takeover. In the traced crash at 600 the victim also led the control group, and its shards served nothing
for 1.3 s. No order of work helps then; [keys on every replica](keys-on-every-replica.md) came later.

The traces of the others showed a second case. A map that came just before a close sent the heirs back to a tick that could no longer be searched. Loading and planting then held up the next tick by 630 to 900 ms.
So a map that comes after the searches' stop now waits for the next tick's own results. With that, the whole city on 5 × 4, on a quiet machine, lost **0.31 and 0.29**, which is the floor for one tick.

Not built: answering probes of the old map from the new one. It would be exact, since an heir only gains. But a probe that is turned away is asked again in the second search, and the rule of one map stays simple.

## A stall is not a crash

The failure detector calls a server lost after 350 ms, and a map cannot be undone: the server gets its share back only by two planned moves.

| Option | Verdict |
| --- | --- |
| A slower detector | Elections would wait too, and positions have only 500 ms. |
| Heirs fetch on a suspicion, and drop it if the server returns | About 0.8 core-seconds of reading for each long stall, just as the stalled server catches up. Not built. |
| **Only the map waits**, 300 ms more, unless the process is known to have ended | With own results first, that wait costs at most 0.3 × 0.3 of a tick on average. |

On the four small servers, 30 stalls of 100 to 500 ms in a minute drew no recovery, though servers called one another down 12 times. 99.71% of results were on time.

## Still open

A SIGTERM on 5 × 4 cost 0.03 of a tick, where the aim is none: 2.6% of the tick in which its leads moved, and 0.3% five seconds later. On servers of one core it cost 0.4, mostly in the two ticks after its leads moved.
