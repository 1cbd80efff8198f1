# A machine that is frozen can write a late event as on time

Status: open.

Found by a model that wrote none of the product, in 1 of 27 faults of clocks. The result is right; only its mark is wrong.

**Cause.** A virtual machine that is frozen with both of its clocks learns of the gap only from its next heartbeat. An event whose results it already had is written by the old time.

**Why no server can close it.** An event is marked, and then written. A freeze between the two leaves every clock and every message on that machine as it was, so the server acts just as it would without one.
[`early`](bug-frozen-machine-calls-early.md) could be mended because it is a statement about the past, the position's arrival. "On time" is about the write, which is still to come.

A round trip before each write would shorten the gap from the encoding and the write to the write alone. It was not built: it delays every event, and [holding events for heartbeats](slipping-clocks.md) has made whole ticks late before.
Only the subscriber can be sure, by comparing `deadline_ms` with its own clock, as the Java client does.

**Test.** `WrongClockTest.aMachineThatHasJustThawedJudgesNoEventByItsOldTime`, expected to fail.
