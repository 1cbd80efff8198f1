# The scorecard's runs for 0.7.0

Commit 7824a65e, on a virtual AMD EPYC of 32 cores that ran nothing else, with five pinned servers of 4 cores. **Each row is one run on a new seed, and none was repeated.** No older build ran beside it, so this shows no gain or spread.

```sh
benchmarks/scorecard LOAD --explain --warmup W --ticks T -- --seed SEED --samples 6
```

`hot-spot-crash` also had `--gap 50`. *Two lost* is `everyday` with `--init=--replicas=5 --gap 45 --faults crash:control:10+0+crash:shard:10,crash:control:10+3+crash:shard:10`.
`--explain` adds some logging and a disk probe. All 60 samples equalled the oracle, no stream had a gap, and the load generator kept up. The host withheld 25 core-seconds from `peak`, 22 from *two lost*, and under 9 from each of the others.

*Ticks* are W + T, and then those that the faults' gaps add. *Balance* is the busiest server's matching over the mean, in spans of ten ticks.

| Load | Seed | Ticks | Exact and on time | Saved | p50, p99, ms | Cores: matching, all | µs a result | Balance: median, worst | Teams |
| --- | ---: | --- | ---: | ---: | --- | --- | ---: | --- | ---: |
| `everyday` | 9301 | 60 + 90 | 100% | 100% | 305, 471 | 4.7, 7.5 | 128.5 | 1.19, 1.34 | 2 |
| `day` | 9303 | 70 + 130 | 99.981% | 100% | 590, 840 | 7.9, 13.0 | 71.1 | 1.10, 1.17 | 1 |
| `night` | 9304 | 65 + 80 | 100% | 100% | 250, 500 | 3.0, 5.7 | 12.5 | 1.04, 1.09 | 1 |
| `peak` | 9305 | 70 + 90 | 99.970% | 100% | 528, 786 | 6.8, 11.9 | 12.1 | 1.03, 1.06 | 1 |
| `hot-spot-five` | 9306 | 70 + 200 | 100% | 100% | 309, 465 | 5.1, 7.4 | 126.6 | 1.21, 1.37 | 2 |
| Two lost | 9307 | 60 + 15 + 90 | 98.98% | 99.997% | 438, 856 | 4.6, 10.0 | 170.6 | 1.45, 2.31 | 2 |
| `bad-hour` | 9321 | 70 + 215 | 100% | 100% | 377, 578 | 4.9, 8.8 | 149.8 | 1.28, 1.65 | 2 |
| `bad-hour-nginx` | 9322 | 70 + 215 | 99.963% | 98.22% | 373, 524 | | | | 2 |
| `hot-spot-crash` | 9323 | 60 + 70 + 50 | 99.987% | 100% | 356, 803 | 5.6, 8.8 | 151.1 | 1.26, 1.51 | 2 |
| `restarts` | 9324 | 60 + 10 + 225 | 100% | 100% | 326, 455 | 4.7, 8.2 | 140.7 | 1.25, 1.57 | 2 |

Behind nginx, `bench` reported only one server's costs. Servers drained as slow only in the bad hours: once, and twice behind nginx.
`sites-30` and `clean` were not run, for want of time. [Three sites](three-sites.md) has the former on an earlier commit.

## What met its goal

- **The bad hour** (99.99%) lost nothing to a crash, three restarts, stolen time and eleven pauses. One pause of 0.42 s was left out. Seeds have [differed widely](bad-hours.md#with-covered-teams) before.
- **The hot spot** (99.99%, and a p99 of 500 ms). A crash in that scenario cost 0.015 of a tick, against a goal of 0.02.
- **Two servers lost 3 s apart** cost nothing, and nor did five restarts in turn.

## What missed

- **The day** (99.99% in every city) had 99.925% in its worst. Of 4,562 incomplete results, 4,207 were in two adjacent ticks. Its 13.0 cores are far from the goal of about 8.
- **The peak** (99.99%, at 10 µs a result) lost three times as much as that allows, and took a fifth more CPU. Its worst city had 99.867%. All of the loss was in one tick, which had 97.36%.
  There 14,766 results were incomplete. Another 11,629 were due but never promised: `bench` counts a query from the tick that it asked for, even if it was given a later one. That cause is read from the code, and was not traced.
  The disk stalled 44 times in this run, for up to 449 ms, but not while that tick was matched.
- **Two servers lost together** (one tick) cost 1.07 ticks' worth of results over four ticks, and 0.003 of positions. Two survivors ended their loads 1.6 s after the first close.
- **Plain clients behind nginx** (99.99%) had 1.78% of their positions unconfirmed, since each batch gets one attempt. In ticks' worth, the crash cost 1.82, a pause of 6.5 s 1.30, three pauses of 1.4 to 1.7 s 0.60, and the rest 0.09.
  Twenty plain subscribers had 14.1 of 211 results stale or missing on average, and 26 at most. The Java client's feeds lost 0.08 of a tick. [A smaller run](bad-hours.md#plain-clients-behind-nginx) had lost only 0.22 to its crash.
- **Idle servers** (0.04 core, and 8 core-seconds for the first 30 s) took 0.103 core and 30.0 core-seconds each, and woke 463 times a second. That is `benchmarks/scorecard idle`.

The figures leave out the warm-up, where a fleet starts at once. That disturbed the first one or two ticks of the city and the night, the day's first six and the peak's first seven. The day had seven more stale ticks from tick 59.
