# Bad hours

**The questions.** What does each of a shared cloud's troubles cost, once a stalled leader is [replaced quickly](../quick-elections.md) and the client [hedges](../hedged-positions.md)? And does a crash cost more than in 0.6.0?

`benchmarks/scorecard bad-hour --seed N` draws five minutes of faults, one at a time. One server crashes, one pauses for 5 to 30 s, one loses 30% to 75% of its time in bursts, and three are restarted in turn.
About 35 pauses of 30 ms to 2 s fill the rest. The load is the everyday city on five pinned servers of 4 cores, on a virtual AMD EPYC that ran nothing else.

## One team

98aec5a8, seed 11, one run. 99.44% were exact and on time, none of 540M timely positions was refused, and 8 samples equalled the oracle. It used 6.6 cores. The restarts overran, and left no time for the long pause.

| Fault | Ticks' worth lost | Cause |
| --- | ---: | --- |
| Three restarts | 0 | |
| Pauses under 0.7 s | 0 | |
| Pauses of 0.7, 0.8, 1.7 and 2 s; any others lost nothing | 0.0005 or less, 0.25, 0.26, 0.02 | The paused server's region, and those that probe it |
| 65% of a server's time is taken | 0.15 | The first tick, before it drained |
| A crash | 0.98 | Its region moved only after about 3 s. Most likely it had asked for 1.5 s of patience, and so was lost only 1.5 s after the suspicion. |

Of the twelve late ticks, none had `seal` as its longest step.

## With teams, against 0.6.0

Three pairs in turn on new seeds, with 215 ticks after 70. Each build had its own `bench` and client. All 36 samples equalled the oracle, and no stream had a gap.

```sh
benchmarks/scorecard bad-hour --launcher BUILD/tailwatch --load-launcher BUILD/tailwatch --warmup 70 --ticks 215 -- --seed 9201 --samples 6
```

| Seed | Build | On time | Saved | p50, ms | Cores | Ticks' worth lost to the crash | To restarts | To pauses | To stolen time |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 9201 | 16a7ad5a | 99.11% | 99.984% | 276 | 6.9 | 0.04 | 0 | 0.73 | 1.14 |
| | b0cfb522 | 99.48% | 99.986% | 408 | 9.4 | 0 | 0.35 | 0.52 | 0.26 |
| 9202 | 16a7ad5a | 99.15% | 99.987% | 274 | 7.0 | 0.93 | 0.17 | 0.73 | Left out |
| | b0cfb522 | 99.956% | 100% | 436 | 10.0 | 0 | 0.09 | 0 | Left out |
| 9203 | 16a7ad5a | 99.71% | 99.993% | 274 | 6.8 | 0.23 | 0 | 0.41 | 0 |
| | b0cfb522 | 99.985% | 100% | 393 | 9.4 | 0 | 0 | 0.03 | 0 |

The goal of 99.99% is missed in all three. No crash cost a result, for 37% more CPU. Every run began with teams of three and two, and had merged by its end. With seed 9201 they merged, formed and merged again.

Each run left out two to four faults for want of time, and with seed 9201 the new build left out a pause of 1.15 s that the old one had. The host withheld 105 core-seconds from the old build's run of 9202, and under 9 from each of the others.

## Is a crash dearer than in 0.6.0?

[One pair of runs](the-city-with-names.md#a-killed-server) with different victims had 0.71 against 0.31. Here the same servers crash at the same moments of a tick, with seed 7351 and one team. One run each.

| Victim, and when | 16a7ad5a: lost | Longest load, ms | 98aec5a8: lost | Longest load, ms |
| --- | ---: | ---: | ---: | ---: |
| 2, 400 ms before a close | 0.092 | 434 | 0.127 | 393 |
| 4, 100 ms before | 0.237 | 369 | 0.272 | 415 |
| 1, 200 ms after | 0.199 | 587 | 0.077 | 449 |
| All | 0.528 | | 0.476 | |

So there is no regression: the victim and the moment matter more than the build. A quarter of the city on servers of one core, on a busy machine, could not tell.
There both builds had loads of about a second, and a first crash cost 0.19 and 0.79 in runs whose ticks before it took 190 and 380 ms.

## With covered teams

b3d683ad, which has [covered teams](../covered-teams.md) without the corrections under *Wrong guesses* there. One run of each, on the same kind of machine, with `--warmup 70 --ticks 215` for the bad hours. All 20 samples equalled the oracle, and no stream had a gap.

| Load | Seed | On time | Saved | p50, ms | Cores | Ticks' worth lost |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| `bad-hour`, 99.48% above | 9201 | 99.9987% | 100% | 410 | 9.4 | 0.003 to a restart |
| `bad-hour` | 9311 | 99.900% | 99.9999% | 440 | 10.2 | 0.21 around the crash, 0.006 to a pause |
| `bad-hour-ten`, whose stolen time was left out | 9312 | 99.968% | 100% | 545 | 12.4 | 0.065 to pauses of over 0.6 s, 0.003 to restarts, 0.001 to the crash |
| Five restarts 25 s apart, and a crash | 9314 | 99.854% | 99.999% | 428 | 10.4 | 0.23 to the fifth restart, and none to the rest |
| `hot-spot-crash`, with a gap of 50 | 9315 | 99.995% | 100% | 420 | 10.2 | 0.006 to the crash |

On five servers no fault was left out, and the teams never merged under load. They merge a minute after it has ended, for want of traffic, which may be what the earlier runs saw.
`pinned.py --explain` gives each server's steps in the worst ticks. These are all the ticks on five servers that lost over 10 results. None was late; all were `incomplete`.

| Seed | Results | When | Seals, ms | Loads, ms | What it waited for |
| ---: | ---: | --- | --- | --- | --- |
| 9314 | 13,025 | The second close after a SIGTERM | 57 to 213 | 477 to 881 | Serving or loading, on all servers. Positions were refused too, and the host withheld 45 core-seconds in this run. |
| 9311 | 7,890 | 17 s after the crash, as the server returned | 278 to 635 | 675 to 707 | Every leader's seal |
| 9311 | 4,396 | The close 70 ms before the crash | 186 to 454 | 599 to 624 | Every leader's seal |
| 9311 | 333 | A pause of 0.53 s across the close | 61 to 236 | 285 to 348 | An election, and then the search |
| 9315 | 324 | A recovery, in the hot spot | 10 to 18 | 52 and 83 in the covering team | Its search |
| 9314 | 249 | A recovery, since the covering team had missed ticks | 14 to 19 | 88 and 323 in that team | Its load and search |
| 9201 | 160 | 9 s into a restart | 16 to 22 | 49 to 153 | The covering team's search |

### A fifth of the city on five servers of one core

These ran beside other work, on a machine whose load was over twice its cores. The servers' collections took up to 500 ms. One run of each.

| Run | Build | On time | Saved | Notes |
| --- | --- | ---: | ---: | --- |
| `bad-hour`, seed 9201 | b3d683ad | 99.80% | 100% | 0.42 of a tick to a stop that found no cover, and moved its region. Its stolen time and long pause were left out. |
| Three restarts and a crash | With the corrections | 99.51% | 99.987% | 0.80 to a stop as the second team was founded, 0.06 to stalled leaders, and none to the crash |
| 6,000 more costly queries for 25 ticks | b3d683ad | 99.92% | 100% | All in the surge's first tick. d54a8ef5 had 99.94%, and the one team of 16a7ad5a 99.85%. |
| Twice the queries for 25 ticks | b3d683ad | 98.1% | 100% | 0.007 of a tick as they began. Then two servers stood still for 370 to 470 ms, three times in three ticks. The teams stayed. |

ececdb96 has all corrections. One team was had by putting all servers in one zone.

| Run | Teams | On time | Saved | Notes |
| --- | --- | ---: | ---: | --- |
| Twice the queries for 22 ticks | Two | 99.0% | 99.975% | Nine tenths of the loss came four to eight ticks after the second team was planned, before the surge began. In the surge, standing riders had 99.99% and new ones 99.56%. |
| The same | One | 99.9998% | 100% | So on these servers teams were still the worse |
| A zone of two servers in six is cut off for 45 s; 250,000 vehicles | Three, then two | 100% | 100% | The two did not merge |
| Two restarts in turn | One | 100% | 100% | Each took 30 to 35 s |

`TeamSeedsTest` passed 2,000 new seeds, from 20,000: the last 1,000 on ececdb96, and the rest on the commits before it.

### Plain clients behind nginx

300,000 vehicles on those servers, with the corrections: 150 ticks of seed 9313's pauses, stolen time and crash. The run at full size failed to start.

| Client | Result |
| --- | --- |
| The Java client's feeds, with nginx's address alone | 100% on time |
| 20 subscribers that hold one stream each, and reconnect as a browser does | 97.4% on time. The worst missed 13 results in 146. |
| Senders that try each batch once | 99.46% saved. A pause of 1.5 s or a crash costs 0.22 of a tick. |

## With the heap touched

0211a741, which [touches the whole heap](../founding-a-team.md). The city on five servers of 4 cores that ran nothing else, with `--warmup 65 --ticks 205`. One run each.
So short a run has few small pauses: 15 and 16 faults were drawn in all. All 12 samples equalled the oracle, and no stream had a gap.

| Load | Seed | On time | Saved | p50 / p99, ms | Cores |
| --- | ---: | ---: | ---: | --- | ---: |
| `bad-hour` | 4421 | 100% | 100% | 379 / 614 | 8.7 |
| The same, with [a yielding compiler](../compiling-after-a-fault.md) | 4421 | 100% | 100% | 401 / 635 | 9.3 |
| `bad-hour-nginx`, with that compiler too | 4422 | 99.41% | 98.01% | 395 / 586 | Not read |

`--explain` now times small syncs beside the servers'. None took over 100 ms, and no tick lost results to a late seal. So what delayed every seal with seed 9311 stays unknown, and that seed was not run again.

No healthy server gave up work, before the load or under it. The one drain was of the leads of a server that was losing 35% of its time.

Half the city on servers of 2 cores, on a busy machine, had 99.994% on time and 99.998% saved through 37 pauses and stolen time. Its heap was touched by starting it small.
One server [ran out of room to copy into](../a-settled-heap.md) as it reloaded its region after 25 s away, and had by then taken a lead back. That cost 2,000 positions.

### Behind nginx

nginx must be on the `PATH`, which is most likely why the earlier run did not start. Senders try each batch once. Two short pauses were left out for want of time.

| Fault | Ticks' worth of the feeds' results lost | Of positions |
| --- | ---: | ---: |
| A pause of 25 s | 1.20 | 3.35 |
| A crash | 0.02 | 0.71 |
| Three restarts | 0 | 0.01 |
| Eight pauses under 0.6 s | 0 | 0.025 |

In the long pause the servers had every result on time, and about a ninth of them reached the feeds late. We suppose that nginx kept sending reopened streams to the paused server, since the manual's `streams` group has `max_fails=0`.
The 20 plain subscribers were 96.7% on time, and the worst missed 36 results of 201. A balancer that checks `/readyz` was not tried.
