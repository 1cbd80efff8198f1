# A lost history's leader that was added again overwrote a restored server's replica

Status: obsolete. See [no-choice-between-histories](../../no-choice-between-histories.md).

The mechanism that this describes is gone: see [no choice between histories](../../no-choice-between-histories.md).

**Found by** an independent check by a model that wrote none of the product, as a lead. It then showed in five of six runs on real servers.

**How it showed.** A backup of three servers was restored, while the three that had replaced them resumed out of its reach. `add-server` was run for one of those. A restored server then reported saved data as lost, or started afresh.
No acknowledged position or query was seen gone, since only one replica of a group was hit each time. In one run no query could be read at the end.

**Cause.** The added server takes the restored list of members a moment before it stops leading. In that moment it made a restored server a voter of its own group, and sent it a snapshot of a later term. Its claims to lead reached the restored servers too.
[Dropping its fence](lost-leader-added-again-stays-unready.md) stops neither.

**Fix.** A leader needs most of its voters, and reaches only members. So one whose voters are mostly no members adds nobody, and others ignore its claim. They look at it again, in case their own list is behind. Four runs of four then held.

**Not covered.** If most of the lost voters are members of the restored cluster too, the two leaders cannot be told apart this way.

**Cost.** None was seen.

**Test.** `LeaderDirectoryTest.aLeaderCountsOnlyOnceMostOfItsVotersAreMembers` fails without the fix. The check in `ReplicaMover` has no test of its own: two drafts on real replicas passed without it, so they were dropped.
