# On the manual clock, a restarted cluster saved a position for a tick that had been closed

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** Two replicas of a shard were down when a tick's close was acknowledged. All five servers were then killed and started, and a position for that tick was `accepted`. No result of the tick had been published, so none changed.

**Cause.** A close is acknowledged once the control group has it. A starting server takes its first control state from any voter, which may give an old checkpoint, and the shard's own log had no seal.

**Fix.** On the manual clock, a server's first positions wait for one trip through the control log. Its requests then carry the newest close to the shard's leader, as they always did.

**The design that lost.** Acknowledging a close only once every shard has sealed it would let one lost shard stop the clock.

**Cost.** One commit for each start. A server that has had no positions since its start answers 503 while the control group has no quorum.

**Test.** `PositionsApiTest.onTheManualClockAServerSavesNothingUnlessItKnowsWhichTicksHaveClosed` fails without the fix.
