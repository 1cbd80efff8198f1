# A first trail query after a switch was incomplete

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** It was so for 23 ticks, with the default window.

**Cause.** A standby counted the ticks that the queries of the moment needed.

**Fix.** It is whole only with the ticks for either measure.

**Cost.** A new standby is whole one window later.

**Test.** `SwitchSeedsTest.aWholeStandbyHasTheTicksForATrailThoughNoSuchQueryStands`.
