# In a move, `send` said that a position was not saved which the other cluster had saved

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md). Until then: fixed.

Found by an independent check, by a model that wrote none of the product. It took a token that only one cluster had.

**Cause.** The serving cluster's refusal was passed on as it was.

**Fix.** In a move such a failure says that it may have taken effect.

**Test.** `MovingQueriesTest.aPositionThatOneClusterRefusesMayHaveBeenSavedByTheOther`.
