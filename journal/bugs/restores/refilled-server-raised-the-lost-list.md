# A lost server that had been refilled made the lost history's members win

Status: obsolete. See [no-choice-between-histories](../../no-choice-between-histories.md).

The mechanism that this describes is gone: see [no choice between histories](../../no-choice-between-histories.md).

**Found by** an independent check by a model that wrote none of the product. It came with [another fix](lost-members-win-after-an-addition.md), and was never released.

**How it showed.** A cluster was restored from copies, while the three servers that had replaced it resumed out of its reach. One of those was refilled from an empty disk, and `add-server` was run for another. All six took the lost list, and a query that was acknowledged after the restore was gone.

**Cause.** The refilled server had known only the founders when it started. So the server that brought it the restored list passed for a stranger, though it was a member of its own list.

**Fix.** A counted member of a server's own list is no stranger to it.

**Cost.** None.

**Test.** `UndoneBreakTest.norDoesAMemberOfTheLostListThatARefilledServerHasOnlyJustLearntOf` fails without the fix.
