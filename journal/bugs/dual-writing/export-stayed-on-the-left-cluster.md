# The client's export gave empty ticks after a move, and gave up on a tick that was still open

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md).

Found by an independent check, by a model that wrote none of the product. After `finishMove` it went on reading the old cluster. With a tick further ahead than `giveUpAfter`, it threw on a healthy one.

**Cause.** It kept its first cluster, and its connection outlived the leaving. It took all silence for a failure.

**Fix.** It fails once its cluster is left, and names the tick to go on from. Following the move would give empty ticks if it lagged behind the move's start. After a silence it asks whether its tick is still open, and if so waits on.

**Test.** `MoveTest.anExportFailsOnceItsClusterIsLeft` and `anExportWaitsForAnOpenTickPastItsTimeToGiveUp`.
