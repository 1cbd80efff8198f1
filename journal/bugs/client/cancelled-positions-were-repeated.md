# `LatestFixes` and `PositionBatcher` repeated cancelled positions

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** Positions that were cancelled in an outage were saved after it.

**Cause.** Both gave futures that were derived from a batch's, and a cancel does not go up such a chain.

**Fix.** Before each attempt a batch leaves out the positions whose futures are cancelled.

**Tests.** `LatestFixesTest.aCancelledCallIsRepeatedNoMore` and `OwnFateTest.aBatchersCancelledPositionIsLeftOutOfItsNeighboursRepeats`
