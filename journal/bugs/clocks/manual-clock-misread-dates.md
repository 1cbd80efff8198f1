# A manual clock that counts from 0 refused dated fixes in some ticks

Status: fixed.

Found by an independent check by a model that wrote none of the product.

**How it showed.** With `max_age_ms`, every fix with a Unix time was `late` in ticks 8 and 1,807.

**Cause.** Every unit is tried, so 1,800,000,000 was read as 1.8 s in nanoseconds, or 1,800 s in microseconds.

**Fix.** With `max_age_ms`, a number that is a date is ignored while the ticks are none, as the manual says.

**Cost.** A time since such a clock's start is ignored too, where its number looks like a date: from 1 to 4 s in nanoseconds, for example.

**Test.** `LatestPlacesTest.aManualClockThatCountsFromZeroIgnoresDates`.
