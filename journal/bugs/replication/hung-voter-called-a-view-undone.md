# A voter that hung through a restart called a valid view undone

Status: fixed.

**Found by** reading, and then shown on real replicas. It has not been seen on separate processes.

**How it showed.** One control voter of five hung while the other four restarted, and their term leapt. It then said of their state that a restore had undone it. A server that is told so starts all its parts again, and reports lost queries, though none were lost.

**Cause.** A replica takes a far later term for another history's if its own group has a leader. It went by the leader that Ratis remembered, which a hung replica never gives up, and whose server was up again.

**Fix.** It must have heard that leader in its own term within 1.5 s, or have been answered by a majority if it leads. That is the time after which a working Ratis gives a leader up anyway.

**Rejected.** Going by the highest term that any server has claimed. A lost history may have claimed one, and its views would then never be told.

**Not covered.** A paused process that wakes may read a heartbeat that has waited in its socket. [A later fix](woken-voter-called-a-view-undone.md) covers that.

**Cost.** None.

**Test.** `HungVoterTest`.
