# A subscription from now failed if it got its first tick while it moved

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md). Until then: fixed.

Found by an independent check, by a model that wrote none of the product. It ended with "a server sent tick N in place of M". A change of token could do the same.

**Cause.** The new connection was asked for before any tick had come, and so also from now. The old one then brought a tick, and the new one began later than the next.

**Fix.** Such a connection does not take over. Another is asked for, from the tick that is due.

**Cost.** One more request in that case.

**Test.** `MovingQueriesTest.aSubscriptionFromNowThatGetsItsFirstTickWhileItMovesSkipsNone`.
