# On the manual clock, one wrong clock still erased an audit log

Status: fixed. **Found by** an independent check by a model that wrote none of the product, in [the first fix](wrong-clock-erased-the-audit-log.md).

**How it showed.** Two of three servers started, one of them 31 days ahead. It deleted its audit files.

**Cause.** A majority was taken for a confirmed time. On the manual clock a majority needs none.

**Fix.** `Liveness.knowsTime` asks the timekeeper itself, on either clock.

**Cost.** None.

**Test.** `TwoWrongClocksTest.onTheManualClockTheyServeButDoNotKnowTheTime`.
