# A phone whose clock was 1.6 s ahead saved nothing

Status: fixed.

Found by an independent check by a model that wrote none of the product. With `max_age_ms` 6000, all ten of its fixes were `invalid`. Those of a phone 1.6 s behind all counted.

**Cause.** `max_age_ms` widened only the time before the tick. After it one second was allowed.

**Fix.** It now widens both sides, the later one to at most 10 s. The verdict goes by the tick and not by the server's clock, so a repeat gets the same. See [one reader](../../one-reader-of-fixes.md) for why the time is not put back.

**Cost.** A batch that names a tick which is still open can save a fix from up to that long after it.

**Test.** `LatestPlacesTest.theNewestFixThatFitsCountsForTheRunningTickAndARepeatNamesThat`.
