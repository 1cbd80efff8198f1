# After a move, a feed's ticks from before the copy were empty and looked whole

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md). Until then: fixed for a Java client that takes part in the move, and otherwise open.

Found by an independent check, by a model that wrote none of the product. It takes a subscriber that is over two windows behind.

**Cause.** The new cluster had no queries in those ticks, and does not know that another one had.

**Fix.** `moveSubscriptions` comes at least 2W − 1 ticks after the copy, so the client marks a feed's earlier events from the new cluster `partial`.

**What is left.** Any other subscriber gets them unmarked. To the cluster a copy is an addition like any other. `move` would have to tell it the tick, which takes a new entry in the control log and a field in its checkpoint.

**Cost.** If subscriptions move long after the copy, some whole ticks are marked too.

**Tests.** `MovingQueriesTest.aFeedsTicksFromBeforeTheCopyArePartial`. `aFeedsTicksFromBeforeTheCopyArePartialForAClientThatTookNoPart` is expected to fail.
