# A lost history's server that was added again while it worked stayed unready

The mechanism that this describes is gone: see [no choice between histories](../../no-choice-between-histories.md).

Status: obsolete. See [no-choice-between-histories](../../no-choice-between-histories.md). Until then: fixed.

**Found by** a check of [another fix](added-server-raised-the-lost-list.md) on real servers, in three runs of three.

**How it showed.** A lost history had resumed out of the restored cluster's reach. `add-server` was run for one of its servers before the two had met. That server took the restored members, but was not ready two minutes later, and said that the control group had no leader.
The restored servers went on with their own queries. A restart of that server mended it in 5 s.

**Cause.** A server dropped its fences and forgot the leaders only while it was no member. This one went straight from the lost list to the restored one, so its replica of the control group stayed in the lost history's later term.

**Fix.** When the list takes a later break, a replica drops its fence unless that list counts most of its voters. The server forgets the leaders of such groups, and answers to surveys that began before the break. A leader without a fence announces no lead.
The replica then [gives way as a starting one does](lost-history-under-a-fast-clock.md).

**Rejected.** Dropping every fence at a break. A loss accepted for one shard would then stop every group that has a dead voter, as a power cut does.

**Cost.** None measured. Voters of which most are no members can commit nothing anyway.

**Not covered.** From reading: a replica keeps its fence if the first restored list that it sees already counts most of its voters, as when several lost servers are added again at once.

**Tests.** `RestoreTest.aServerThatIsAddedAgainWhileItsLostHistoryWorksGivesWayToTheRestore`. `aBreakElsewhereDoesNotStopAGroupThatHasMostOfItsVoters` guards against the rejected fix.
