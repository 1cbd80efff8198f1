# A query change waited for the time without a limit

Status: fixed.

**Found by** reading.

**How it showed.** With stepped failure detectors, a server that got one heartbeat from each peer every 350 ms kept its majority, and doubted its time for 4.5 s on end. A change sent to it would wait as long, with no answer. It was not shown on real processes.

**Cause.** `ReplicatedQueryBook.whenSureOfTime` assumed that a doubt which lasts costs the majority. But each silence of 250 ms raises a new doubt, while the lease lasts a second.

**Fix.** After 1.5 s the change is refused with 503. Nothing has been proposed by then, so the client can use another server.

**Cost.** Such a server refuses changes that it might have made later.

**Test.** `ControlTest.aChangeWaitsOutABriefDoubtOfTheTimeAndIsRefusedInALongOne`.
