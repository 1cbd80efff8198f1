# A machine that is frozen can write a late event as on time

Status: limit.

Found by a model that wrote none of the product, in 1 of 27 faults of clocks. The result is right; only its mark is wrong.

**Cause.** A virtual machine that is frozen with both of its clocks learns of the gap only from its next heartbeat. An event whose results it already had is written by the old time.

**Why no server can close it.** An event is marked, and then written. A freeze between the two leaves every clock and every message on that machine as it was, so the server acts just as it would without one.
[`early`](frozen-machine-calls-early.md) could be mended because it is a statement about the past, the position's arrival. "On time" is about the write, which is still to come.

A third clock, such as the host's, does not help: it too is read before the write. Nor does a peer's word, which is old by the time that it is used.

**Tried: a round trip before each write.** `Outbox` held every event until `checkTime` had passed, as for `early`. The simulation's single faults and 60 seeds still passed. Then, with 3, 5, 7 and 40 servers on simulated time:

| | |
| --- | --- |
| A check that began after the thaw | held the event, in 40 of 40 freezes |
| A freeze that began 5 ms after the check had passed | left the server sure of a time 3 s old, in 40 of 40 |
| The wait, for every event of a healthy cluster | 42 to 78 ms on average, and up to 160 |

So the gap only moves, from between the results and the write to between the check and the write. An event that waits for its slowest query has 100 ms left, so the wait would make timely results late. It was not kept.

Only the subscriber can be sure, by comparing `deadline_ms` with its own clock, as the Java client does.

**Test.** `WrongClockTest.aMachineThatHasJustThawedJudgesNoEventByItsOldTime`, expected to fail.
