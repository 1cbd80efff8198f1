# A server of a restored cluster made the lost history's members win

Status: obsolete. See [no-choice-between-histories](../../no-choice-between-histories.md).

The mechanism that this describes is gone: see [no choice between histories](../../no-choice-between-histories.md).

**Found by** reading, after an independent check by a model that wrote none of the product had suspected it.

**How it showed.** A cluster was restored from copies, and added a server. The lost history resumed out of its reach. `add-server` was run for a lost server, and the newest server was the first to call it. On real servers all eight then took the lost list of members, and the query that was acknowledged after the restore was gone.

**Cause.** To the lost server, the caller had a break, an earlier resume and a higher id than all that it knew. That is just how [a history looks that volume snapshots have undone](snapshots-from-before-a-move.md), so it raised its own list.
The same happened if the caller was a member of the backup that the lost history had retired, and had the highest id.

**Fix.** A server does not raise its list for a caller whose cluster is adding it: the operator has chosen that history. A server that was added after a restore calls a lost one for no other reason, unless that one is a member of the backup.
Nor does it for [a caller that it has known](lost-members-win-after-an-addition.md).

**Cost.** One more field in the roll call's question.

**Tests.** `UndoneBreakTest.aServerThatARestoredClusterAddedDoesNotRaiseTheLostList` and `norDoesOneThatTheLostHistoryHadRetired`.
