# A Kafka task that was a little too slow passed over whole ticks

Status: fixed before any release. Found by an independent check by a model that wrote none of the product, which [wrote a deleted test again](loosened-tests.md).

**How it showed.** A task could read 9,500 of each second's 10,000 records. It saved next to nothing of 15 ticks in 55.

**Cause.** `Backlog` sent a task to the end at its second leap within five ticks, however small both were. And the trips back for what it had passed over took a quarter of the time that it lacked.

**Fix.** It goes to the end only if it must pass over more than it has read since its last leap. After a second leap it makes no trip until it has kept up for five ticks.

These are single runs of 55 ticks with a real broker, on four cores. A transform set the task's pace.

| | Saved | Ticks with under a tenth |
| --- | --- | --- |
| 0.5.0, which dropped what it passed over | 82% | 0 |
| Before | 57% | 15 |
| With the first change alone | 53% | 0 |
| With both | 70% | 0 |
| At 14,000 a second and paused for 12 s, before | 70% | 14 |
| The same, with both | 80% | 10, all of the pause |

**Cost.** While a task stays too slow, what it has passed over gets no dead letters, and its offsets stand.

**Test.** `BacklogTest.aTaskThatReadsMostOfEachTickPassesOverNothingOfUse` and `aTaskThatKeepsFallingBehindGoesBackOnlyOnceItKeepsUp`
