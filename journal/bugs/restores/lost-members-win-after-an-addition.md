# After going back to volumes from before a move, one addition let the lost members win

Status: obsolete. See [no-choice-between-histories](../../no-choice-between-histories.md).

The mechanism that this describes is gone: see [no choice between histories](../../no-choice-between-histories.md).

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** It is [an earlier case](snapshots-from-before-a-move.md) with one `add-server` after the return to the old volumes. When the lost servers started, all six took the lost list of members, and none was ready.

**Cause.** `FailureDetector.outrankIfUndone` needed the sender's id to be above all of its own members'. `add-server` picks an id above the lost ones too.

**Fix.** The sender must be a stranger: it was in none of the lists that this server had saved when it started. Its id must also be above this server's own, or it must be joining, since a server does not know those that were retired before it came.
So a lost server that is added again before it starts does not win either. No stored format changes.

**Rejected.** Comparing with the members that the list had when it resumed. After one more power cut the new server is among those.

**Not covered.** A lost server that is added again is no stranger to a server that restarts before the two have met. Counting every joiner as a stranger would let a lost history outrank a restore which has added the same one.

**Tests.** `UndoneBreakTest.alsoIfTheyHaveAddedAServerSince` and `alsoIfALostServerIsAddedAgainBeforeItStarts`.
