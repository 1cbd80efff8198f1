# A Kafka task that was a little too slow passed over whole ticks

Status: fixed, before any release. Found by an independent check by a model that wrote none of the product, which [wrote a deleted test again](../../loosened-tests.md).

**How it showed.** A task could read 9,500 of each second's 10,000 records. It saved next to nothing of 15 ticks in 55.

**Cause.** `Backlog` sent a task to the end at its second leap within five ticks, however small both were. And the trips back for what it had passed over took a quarter of the time that it lacked.

**Fix.** It goes to the end only if it must pass over more than it has read since its last leap, or [most of that was late](kafka-slow-task-stayed-late.md). After a second leap it makes no trip until it has kept up for five ticks.

These are single runs of 55 ticks with a real broker, on four cores. A transform set the task's pace.

| | Saved | Ticks with under a tenth |
| --- | --- | --- |
| 0.5.0, which dropped what it passed over | 82% | 0 |
| Before | 57% | 15 |
| With the first change alone | 53% | 0 |
| With both | 70% | 0 |
| At 14,000 a second and paused for 12 s, before | 70% | 14 |
| The same, with both | 80% | 10, all of the pause |

`OutageBenchmark` ran once each, with [the earlier settings](kafka-skipped-records.md). There, killed servers had taken 3.9 to 5.9 s without this fix.

| Seconds until a tick had some positions, and all | Before | After |
| --- | --- | --- |
| A cold start | 6.5, over 20 | 5.8, 18.8 |
| Connector paused | 0.8, 0.8 | 1.2, 1.2 |
| Worker killed | 3.2, 7.2 | 3.7, 4.7 |
| Servers killed | 0.8, 0.8 | 0.4, 5.4 |

**Cost.** While a task stays too slow, what it has passed over gets no dead letters, and its offsets stand.

**Test.** `BacklogTest.aTaskThatReadsMostOfEachTickPassesOverNothingOfUse` and `aTaskThatKeepsFallingBehindGoesBackOnlyOnceItKeepsUp`
