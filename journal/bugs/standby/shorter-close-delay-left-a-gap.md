# A standby with a shorter close delay computed nothing

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** With 500 ms against 5,000, T to T + 2 were `incomplete`, and so were all resumed ticks before T.

**Cause.** Deadlines counted from the standby's own close, so each copied tick came after its searches were over.

**Fix.** They count from the later of the two closes. The successor's first ticks, which wait for T − 1, are then searched at twice the usual pace until they have caught up.

**Cost.** Those results are late.

**Test.** `TenureTest.noTicksTimeRunsWhileItWaitsForAClusterThatClosesLater`.
