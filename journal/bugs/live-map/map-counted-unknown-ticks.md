# The live map counted time in the list across unknown ticks

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** After a cut of 270 s, a vehicle that had left and returned showed "≥ 5 min", where the truth was 3.

**Cause.** An `incomplete` or missing result never ended a stay.

**Fix.** After more than ten ticks without a whole list, every stay starts again with `≥`. A rule of no unknown tick at all was rejected: the join between past and live results hides a few, and one lost tick would hide a follower's whole minute. Five was too few for a page that starts slowly.

**Cost.** None.

**Test.** `MapTruthBrowserTest.timeInTheListIsNotCountedAcrossAnOutage`, in Chromium.
