# A server that died while it was fed a replica blocked that leader's moves for good

Status: fixed.

**Found by.** A review of the code by a model that wrote none of the product.

**How it showed.** A new server was killed as it was being added to a shard. It could not be retired, and that leader added no replica to any group.

**Cause.** Ratis looks at a joiner's timeout only when it answers, or when the group is idle, and a shard is sealed every second.

**Fix.** The leader has Ratis look a few times a second. A joiner is given up 5 s after its server is down, or after 20 s without progress. A change that only waits for its commit no longer holds up the leader's other groups.
A leader also names a dropped voter until that is committed, so that no server is switched off while an election may need it.

**Cost.** None.

**Tests.** `StandstillTest.aBusyGroupGivesUpAServerThatDiesWhileItIsFed` and `aDroppedVoterIsNamedUntilItsDroppingIsCommitted`.
