# A stopping server left at once although its shard's other replica was down

Status: fixed.

Found by a model that read the code and wrote none of it. It was not shown on real servers.

**Cause.** It waited for replicas that were catching up, but not for one whose server was down. The shard then had one replica of three.

**Fix.** It also waits while the others are no majority, in which time that server may return or its replica be replaced. It must still exit after 18 s, as a supervisor would kill it.
Two replicas that are left in one zone are a majority, so that needs no wait.

**Cost.** Such a stop takes up to 18 s.

**Test.** `SickServerTest.aStoppingServerWaitsForTheReturnOfAReplicaWithoutWhichItsShardWouldStop`.
