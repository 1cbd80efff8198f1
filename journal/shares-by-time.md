# A smaller share for a slow server, and a drain only to servers with time

This overturns the use of stolen time in [ten-cities](ten-cities.md) and [draining](draining.md), and a joiner's first share in [planned-moves](planned-moves.md).

## The problem

On ten shared machines with a zone lost, the peak was 99.3% to 99.5% on time with drains switched off in two runs of three, against 87% and 88% with them.
In six later runs servers gave up their regions 5 to 11 times a run. Nearly all of those were `slow_region`, for which two seconds of stolen time were enough. One run was down to seven regions with no server lost.
A drain counted servers, was all or nothing, and lasted whatever happened next.

The planner should have made most of them needless, since it learns each server's speed. Logging what it saw showed why it did not:

- **It took a region that was too late for a fast one.** A region that is loaded after its searches' end uses little CPU time, and has no stretch to show. With a quarter of its time stolen, one went from 247,000 paths to 267,000 while it finished no search.
- **A region that is cut short takes no longer than a tick,** however much it lacks. By day with a zone away, four regions were cut short for 20 ticks while three ended at 450 ms.
- **It was slow.** A server that lost half of its time was first relieved after 18 ticks.
- **Heirs got equal parts, and a returning server 0.6 of a share at once.** Its code needed three to five times as long.

## What was built

| Part | Rule |
| --- | --- |
| `Heirs` | A region leaves if the others' matching would then take at most half of a tick, and returns above 65%. Only a slow link, slow cores or a stale view that has lasted 2 s goes regardless, and then waits a quarter as long to return. |
| `slow_region` | Only for a region that is loaded late, after the planner has had its chance. Stolen time is not read any more. |
| `Pace`, `Handicaps` | A report has the region's stretch and how late it is loaded, apart from its CPU time. A doubling that has cost results in two reports is followed at once, its end by half with each report, and anything else by a fifth. |
| `Calibration` | A region that is cut short teaches nothing of its server's CPU time. After two such reports it counts as 1.2 times the usual one. |
| `RangeReassignment` | Half of a lost region's loading goes by the heirs' speeds, and half by their spare time |
| `SlowStart` | A joiner gets what takes a usual server a tenth of a tick. That doubles with each report in which it kept up. |
| The log | A drain's line has the measurement that named its cause, as it was then. It used to have all present waits, so a slow disk stood beside a wait of 1 ms. |

## Measured

**The gain is in the drains that no longer happen, and in a server's return. The planner's other rules have shown no gain by themselves.**

On ten separate machines, servers gave up their regions 0 to 2 times in each of seven runs, against 5 to 11 in each of six. The hosts and other code differed too, so their shares on time do not compare.

On one busy machine two clusters of five one-core servers ran side by side, with 375,000 vehicles and 150,000 queries. The rig wrote the time that it stole into a mock of `/proc/stat`, so that the old rule could fire.
Cells are ticks' worth of results lost, old against new. The machine's own stalls hit both, and are most of the second row. All samples equalled the oracle.

| Fault | First pair | Second pair |
| --- | ---: | ---: |
| One server loses half of its time for 30 s | 8.1, 6.4 | 3.2, 3.3 |
| Every host takes a changing share, up to half | 10.7, 7.1 | 10.3, 10.6 |
| A server is lost, until it has a region again | 8.0, 9.1 | 9.7, 7.0 |
| Its first 16 to 22 ticks with a region | 2.0, not reached | 1.8, 0.5 |
| Cores in all | 4.0, 4.1 | 4.1, 4.1 |

In both pairs the old code drained the robbed server and had it back 45 to 55 s later. The new code left it a third of its paths. The first pair's new code still followed one report, as in the table below.
A pair of single runs on six servers had 3.1 against 0.5 for a zone's first 50 ticks back, by following the joiners' stretch alone.

## What lost

Runs are single, on servers of one core beside other work. Losses are in ticks' worth of results.

| Option | What happened |
| --- | --- |
| Follow any change of stretch over 1.4 times at once | Healthy servers' reports differ by up to 1.85 times. It moved 197,000 paths against 131,000, and lost 1.37 against 1.71. |
| The same, only for a region that is cut short, but without counting a late load | It made the first fault above far worse: that region went from 240,000 paths to 322,000. It lost 9.6 against 2.8, on a busier machine. |
| Relieve a region after one report of being cut short, and fill its takers to 90% of a tick | Side by side with the old code it lost 2.60 against 1.13, and moved 380,000 paths against 180,000. A move cut its takers short, so they gave in turn, with a map every four ticks. `benchmarks/eager-relief.patch` has those rules. |
| Follow a doubling after one report of being cut short | On ten machines two heirs were loaded late in a recovery, and were taken to be three and four times as slow. They had half a share for 25 ticks while others were cut short. |
| Give a cold server a region before its warm-up has ended, while half of the others are overloaded | Their overload passed, and the cold region cost 5% to 25% of the results for 25 ticks. The return lost 10.9 against 13.0, nearly all of both in the replicas' catching up. |
| End the wait of a server that gave up only its leads, while the others are short of time | Two slow servers passed the leads to and fro every three seconds |
| Delete `slow_region` too | Not built. A region with no paths measures nothing, and costly riders probe even a small one, so a late region must be able to go. |

**The wrong guess** was that the planner only had to be quicker. From a report to its map is five ticks, a taker's first three are dear, and a host's mood lasts five to twenty.
So a move pays only for a fault that is large or lasting.

## Teams

In two of six runs of the day, a second team formed in the load's first half minute. Matching then took 3.8 core-seconds a tick, and 7.6 once the windows were full. The teams stayed, at 22 cores against 15, and 99.4% to 99.6% on time against over 99.9%.
When one then lost a zone, its other three servers loaded all 6M paths, and the teams merged five ticks later.

| Option | Verdict |
| --- | --- |
| No team until a whole window has passed | A light load would have no cover for a minute more |
| **A load that is newer than the window counts up to double** | Built |
| **The rest of a team that has no time merges with the whole one at once** | Built. Each server keeps a part of what it holds, so no path is loaded. |
| Merge soon when a team's own share loses results | Not built. A hot spot does that too, and teams divide its riders. |

Both rules have tests, and neither has been timed.

## What stands in the way

- **Most of the last search's lag is not the map's.** On the separate machines the regions that were cut short changed every five to ten ticks. Of the 153 ms by which the last search trailed the mean with a zone away, more work was 16.
  Other threads were 62, the host 35 and a late load 34. Only moving queries within a tick could follow those.
- **A smaller region is not as much cheaper.** One with a fifth of the usual predicted cost took a third of the CPU time.
- **A new control leader has learnt nothing.** A slow leader gives up its lead just when its handicap would count.
- **A returning server has no region for 45 s:** its replicas catch up, and then it warms up for 25 s.
