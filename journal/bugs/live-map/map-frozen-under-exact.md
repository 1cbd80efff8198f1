# The live map stood still under "Exact and on time"

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** `vehicles` was taken from the token during a watch. The dot and badges stayed, and a minute later the rider was 300 m away.

**Cause.** A 403 stopped the loading of paths and the check of their age, and cleared nothing.

**Fix.** The paths leave the map.

**Cost.** None.

**Test.** `MapTruthBrowserTest.pathsThatMayNoLongerBeReadLeaveTheMap`, in Chromium.
