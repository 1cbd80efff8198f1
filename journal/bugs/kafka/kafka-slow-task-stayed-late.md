# A Kafka task that was a little too slow saved nothing at all

Status: fixed, before any release. Found by an independent check by a model that wrote none of the product.

**How it showed.** Positions took 1.05 s to reach Kafka, and a task read 9,500 of each second's 10,000. After seven ticks every position was late, to the end of the run. So were those of a task with 15% to spare, after a pause of 8 s.

**Cause.** It came with [the fix for a slightly slow task](kafka-slightly-slow-task-goes-to-the-end.md), which took reading a record for saving it. A leap ends at what was written when the oldest open tick began, and with any time in the pipeline that is late already. The task stayed on that edge in small leaps.

**Fix.** A task also goes to the end if, since its last leap, the cluster has called more of its new positions late than it has saved.

**Cost.** A fleet that is mostly late anyway sends its task to the end in each outage but the first, which can pass over three ticks that could be saved.
As first built, it also [cost a timely fleet four ticks](kafka-second-outage-lost-open-ticks.md) whenever an outage came soon after another.

**Test.** `BacklogTest.aTaskThatReadsMostOfEachTickTooLateGoesToTheEnd`.
