# A position was `invalid` for a time that was right

Status: fixed.

Found by an independent check by a model that wrote none of the product. `timestamp_ms` on a manual clock that counts from 0, GPS seconds, and an ISO time 0.6 s before a half-second tick were all refused.

**Cause.** Small numbers were compared with the tick itself, GPS seconds were taken for a date in 2017, and fractions were dropped.

**Fix.** A number is tried in each unit, from both epochs, against the tick's real span. `IsoTimes` keeps fractions.

**Cost.** None.

**Test.** `PositionsApiTest.ofTwoTimesInOneFormOnlyTheWrongOneIsRefused`.
