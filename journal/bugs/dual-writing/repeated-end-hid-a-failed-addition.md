# In a move, a repeated end hid the failed addition that followed it

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md). Until then: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** An end and a new addition of one id both failed on a paused new cluster. Only the end was repeated. `finishMove` passed, though the new cluster lacked the addition. Its caller had had an exception.
Another backend's feed moved without the query too.

**Cause.** `Comparison.isNewerInNext` took the repeated end, which is the later change, for a finished backend's.

**Fix.** An end in the new cluster no longer counts if its query came before the old cluster's. First ticks tell that. If the old cluster's query is this client's own failed addition, the ended one must also have its body.

**Not chosen.** Refusing whenever a booking hides the order. A finished backend that books a ride and cancels it would then keep other backends' feeds from moving, with no fault at all.
So where a booking hides it, only the backend whose addition failed refuses, and only if the two bodies differ.

**Cost.** If `tailwatch move` has copied a failed addition, and a finished backend has ended both it and the id's next query, the step refuses until the addition is repeated or ended.

**Tests.** `MovingQueriesTest.aRepeatedEndDoesNotSettleTheFailedAdditionAfterIt` and `aFeedStaysIfAnotherBackendsLateEndIsAllThatTheNewClusterHas`.
