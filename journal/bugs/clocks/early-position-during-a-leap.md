# A clock that leapt during the check of an early position gave it another outcome

Status: fixed.

**Found by.** The simulation, in 2 of 2,000 new seeds (70298 and 70783).

**How it showed.** A position four ticks ahead was `unavailable`, where `early` applies first. Nothing was saved.

**Cause.** The fix for frozen machines holds such a position until the time is checked. It let the position go as soon as it seemed timely, also by a clock that had just leapt ahead.

**Fix.** It goes on only by a time that cannot be ahead. Without a majority the request is 503.

**Cost.** None.

**Test.** `EarlyPositionsTest.aClockThatLeapsDuringTheCheckMakesNoEarlyPositionTimely`, and the two seeds.
