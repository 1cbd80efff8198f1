# In a move, a repeated end hides the failed addition that followed it

Status: open. No fix has been tried.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** An end and a new addition of one id both failed on a paused new cluster. Only the end was repeated. `finishMove` passed, though the new cluster lacked the addition. Its caller had had an exception.

**Cause.** `Comparison.isNewerInNext` takes the repeated end, which is the later change, for a finished backend's.

**Lead.** For this client's own unsettled addition, demand that the new cluster has had its body.

**Test.** `MovingQueriesTest.aRepeatedEndDoesNotSettleTheFailedAdditionAfterIt` is expected to fail.
