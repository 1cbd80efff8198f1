# Many devices with wrong clocks hold a Kafka task's offsets back without end

Status: fixed. Found by reading the code, and confirmed with a real broker.

**How it showed.** Beside 1,000 timely devices, 600 each reported another old second. The task gave 320 dead letters a second, and its offset fell from 3,700 to 26,600 records behind in 27 s. Each timely tick that was looked at was whole.

**Cause.** [Only the cluster judges time](kafka-one-wrong-clock.md), and each tick costs a request. The client makes 32 at once for closed ticks, and a server holds each until its round ends. The task itself sends at most 64 in each of its own rounds.

**Why it is open.** More requests only move the limit, and take the servers' time after an outage. A task that judged ticks itself would bring back that earlier bug. A cure needs a request that asks about many ticks. The limit is each task's, so more tasks raise it.

**How it ended.** No new request was needed. When the cluster calls a whole batch `expired`, the older ticks that wait for their turn take that answer, and likewise the later ones after `early`. The task's own clock still judges nothing. What is left to ask about is the few hundred ticks in the log, and the batches that an earlier attempt may have saved.

A shard that has just come back keeps older ticks than the others. A position that an earlier task saved there can thus be called `expired` where asking would have shown it saved. `expired` has never said that nothing was saved. The fix was tested against the stub cluster only.

**Test.** `ShipmentsTest.aTaskKeepsUpWithManyDevicesWhoseClocksAreEachWrongInTheirOwnWay`
