# A retired server that came back from its backup took over the running cluster

The mechanism that this describes is gone: see [no choice between histories](../../no-choice-between-histories.md).

Status: obsolete. See [no-choice-between-histories](../../no-choice-between-histories.md). Until then: open. It is fixed while the true cluster keeps its majority; see "Not covered".

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** A cluster of one was backed up, grew to four, and retired its founder. The founder's machine came back from the backup, and served alone. Each true server that was then restarted took the founder's list of members, and said that it was not a member. `add-server`, which that asks for, gave up acknowledged data.

**Cause.** A server that starts [asks former members](servers-added-after-the-backup.md) whether they have been restored, and took any newer list on their word alone.

**Fix.** A restore stops every server. So a former member's list is dropped if a present member has had a majority since before the asker started. Until the members have answered, for 3 s at most, the asker counts no majority and sends no beats, so it helps no other to one.

**Rejected.** Going by whether a member is up now: the asker's own beats may have given it that majority.

**Cost.** One more field in a reply. A lost history that has a majority no longer loses the servers that restart one at a time.

**Not covered.** If retired servers resume from old volume snapshots with a majority of their own, and the true cluster then loses its majority and restarts, that is just what a wanted restore looks like, and the old servers win. No server can tell the two apart. In both, the old servers hold the same snapshots and resume first, and the later ones then start from the same disks. Only the operator's wish differs, so any rule that keeps the later history here undoes a wanted restore.
Asking for the operator's word was not tried: it adds a step to every restore from snapshots.

**Test.** `RollCallTest.aRetiredServerFromItsBackupDoesNotTakeOverAClusterThatRuns`. `retiredServersFromSnapshotsDoNotTakeOverAClusterThatRestarts` shows what is open, and is expected to fail.
