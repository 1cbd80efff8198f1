# On the manual clock, a position was saved for a tick that had been closed

Status: fixed.

**Found by** two independent checks by models that wrote none of the product.

**How it showed.** Two replicas of a shard were down when a tick's close was acknowledged. All five servers were then killed and started, and a position for that tick was `accepted`.
It also showed with no restart, in 4 of 14 rounds, when a shard's leader and one follower had just been cut off. No result of the tick had been published, so none changed.

**Cause.** A close is acknowledged once the control group has it, and the servers that seem up have heard. A starting server may take an old checkpoint for its first control state, and one that was cut off keeps its lease for a while. The shard's own log had no seal.

**The fix that failed.** Only a server's first positions waited for the control log. That ended the case of the restart, but not that of the cut.

**Fix.** On the manual clock, every request of positions first makes a trip through the control log, which concurrent ones share. It then carries the newest close to the shard's leader, as it always did.

**The design that lost.** Acknowledging a close only once every shard has sealed it would let one lost shard stop the clock.

**Cost.** One more commit before each save, and 503 while the control group has no quorum. The wall clock is not affected.
A replay of 300 ticks, 20,000 vehicles and 500 queries on three servers took 14.7, 14.9 and 15.4 s, against 16.6, 14.0 and 15.4 s at 7ed3a27, with equal results. They ran in turn, on 16 cores of a shared machine.

**Test.** `PositionsApiTest.onTheManualClockAServerSavesNothingUnlessItKnowsWhichTicksHaveClosed` fails without the fix.
