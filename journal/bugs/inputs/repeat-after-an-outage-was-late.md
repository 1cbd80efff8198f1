# After a long outage, a saved fix's repeat with no tick was `late`

Status: fixed.

Found by an independent check by a model that wrote none of the product.

**How it showed.** The cluster was down for longer than it keeps ticks. After the restart, 20 of 20 saved fixes were `late` when repeated with no tick, though the export had them.

**Cause.** The gateway refused a fix that was older than the kept ticks by the wall clock. The log counts an outage as one tick.

**Fix.** The gateway no longer guesses. The shard seeks every such fix, however old.

**Cost.** A very old fix with no tick now goes to its shard, like one that is a minute old, and is `unavailable` while that is.

**Test.** `LatestPlacesTest.theLogGetsEachTimeAndWhetherItsFixMayBeInAnotherTick` and `FixOrderTest.aFixOfAnyAgeIsSoughtBesideNewOnes`. [A renewal](saved-fix-is-late-after-a-renewal.md) has the same effect, and is open.
