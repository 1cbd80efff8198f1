# A server that restarted slowly could win the control group, and hold up every stream

Status: fixed.

**Found by** seed 327609 of the simulation of two clusters, in release 0.5.0.

**How it showed.** The control leader restarted with slow replicas. Streams on the healthy servers gave a tick 1.9 s late. It was not shown on real processes.

**Cause.** It won the election half a second after its restart, and took over 2 s more to begin leading. No tick was fixed meanwhile.

**Fix.** For 3 s after it gets its first fence, a replica leaves elections to a voter that was running and is not behind it (`Newcomer`). Its own timer starts none, and the voters choose it last. It still votes, and stands if no other can win.

**Rejected.** Making every restarted replica wait, which would add 3 s to each power cut.

**Cost.** If the running voter then cannot stand and the voters choose nobody, an election comes up to 3 s later.

**Tests.** `SlowRestartTest`, whose elections are a model, and `ProofTest.aRestartedReplicaLeavesElectionsForAWhileToOneThatWasRunningAndIsNotBehindIt`.
