# The positions sink saved nothing of a phone whose clock was 3 s ahead

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product, beside the same fix [for HTTP](../inputs/clock-ahead-saved-nothing.md).

**How it showed.** With `tailwatch.max.age.ms=6000`, phones that were 3 to 5 s ahead had 0 of 12 fixes saved, all `early`. HTTP saved all.

**Cause.** A task held a position only if its tick opened within the hold, and sent a later one at once.

**Fix.** It also waits for as long as a clock may be ahead over HTTP. To count such a fix from Kafka's timestamp would be fresher, but would lose the fixes of a producer whose clock is behind.

**Cost.** Such a phone's places are older by its clock's error.

**Test.** `ShipmentsTest.aFixFromAClockThatIsALittleAheadWaitsForItsTick`.
