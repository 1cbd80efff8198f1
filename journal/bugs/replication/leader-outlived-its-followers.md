# A leader that outlived its followers kept their wait from ending

Status: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** One follower of a shard died, and the other restarted. The shard saved nothing for good. `problems` always said 229 s more, and `accept-loss` did nothing.

**Cause.** The wait counts, and a loss is accepted, only while a group has no leader. Ratis ends a lead that has no majority only after 1.5 s without an event, and every proposal is one.

**Fix.** A leader that has committed nothing for 5 s runs Ratis's own check. One whose followers answer keeps the lead, as before.

**A wrong test.** The first passed without the fix. It proposed so fast that Ratis refused more, and fell idle.

**Test.** `StandstillTest.aBusyLeaderThatOutlivesItsFollowersLetsTheirWaitEnd`.
