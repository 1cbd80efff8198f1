# `incident --partial` refused a ride across a forced switch

**Status:** fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** It said that the query might have ended, though the archive had it on both sides.

**Cause.** No history lists the queries of the ticks between the two owners.

**Fix.** With `--partial`, a query counts as standing between two ticks in which it is listed.

**Cost.** None.

**Test.** `KeepingEvidenceTest.aRideThatStoodOnBothSidesOfAForcedSwitchCanBeReadInPart`.
