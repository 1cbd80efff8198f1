# A successor can lack the ticks before its first

**Status:** open.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** If the sites are cut apart at a planned handover, T − 1 is given up and two windows are `incomplete`. A repeated position for a tick that was not copied is `expired`. Resumed results before T are `incomplete` with another graph or window, or from before the standby was whole.

**Cause.** A successor has only what it copied and computed, and a sealed tick cannot be filled later.

**Fix.** None yet. It could fetch lost ticks and kept results from the old cluster while that runs. [A hung zone](bug-hung-zone-at-the-handover.md) and [a changed map](bug-shorter-edge-dropped-positions.md) no longer cause it unasked.

**Test.** `SwitchSeedsTest.aCutBetweenTheSitesAtTheHandoverLosesNoTick`, which is expected to fail.
