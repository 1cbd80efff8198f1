# `incident --partial` refused a ride across a forced switch

**Status:** open. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** It said that the query might have ended, though the archive had it on both sides.

**Cause.** No history lists the queries of the ticks between the two owners.

**A fix that was undone.** A query counted as standing between any two ticks in which it is listed. A second independent check restored a backup that revived an ended query, and got 23 `exact` results for ticks in which it had ended.
That fix also still refused a ride that ends between the two owners.

**Left to try.** Bridge only the ticks whose queries no history lists. Meanwhile `--rider` with `--partial` works.

**Test.** `KeepingEvidenceTest.aRideThatStoodOnBothSidesOfAForcedSwitchCanBeReadInPart`, expected to fail.
