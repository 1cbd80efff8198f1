# A lost history that resumed after the restore beat it

The mechanism that this describes is gone: see [no choice between histories](../../no-choice-between-histories.md).

Status: obsolete. See [no-choice-between-histories](../../no-choice-between-histories.md). Until then: fixed for which history survives a restore from copies or an accepted loss. Open for the lost history's start, where no fix is possible.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** Three servers were backed up, grew to seven, and were restored. After a later power cut the four added ones booted first, and resumed. The restored servers then took their list of members, and a query that they had acknowledged was gone. No clock was wrong.

**Cause.** Every resume dates the list of members and leaps the terms, so a power cut of the lost history outranked a restore.

**Fix.**
- A list's version holds the second of the last restore or accepted loss in its high bits, and the seconds from then to the last resume in its low bits. No stored format changes.
- A replica takes no entry and no request for a vote from a server that is no member.
- A server that is no member drops its fences and forgets the leaders. Its replicas then [give way as starting ones do](lost-history-under-a-fast-clock.md).

**Rejected.** The same order in the terms. A term already holds a time in milliseconds, which says as of when a shard expires, and has no room for a second one.

**What no server can know.** The lost majority's disks, and all that it hears, are the same as after a power cut that the restored servers did not survive. It must resume then, so it resumes here. What it acknowledges until they meet is reported as lost.

**Not covered.** A member of the backup that was not restored, and works in the lost majority, brings its later term with it. Snapshots of one moment are no break, so they rank by their resume alone.

**Mended later.** This fix made [snapshots from before a break lose their members](snapshots-from-before-a-move.md).

**Tests.** `MembershipTest.listsRankByTheirLastRestoreAndThenByTheirLastResume`, `RestoreTest.aLostHistoryThatWentOnOutOfReachGivesWayToTheRestore`.
`RestoreTest.aMajorityThatReachesNoRestoredServerDoesNotGoOn` shows the start, and is expected to fail.
