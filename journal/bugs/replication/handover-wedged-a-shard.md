# A handover that failed at once left a shard refusing every position, while all looked well

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** A link broke as a lead was handed back. The shard took no entry from then on, and `problems` was empty.

**Cause.** If the call to the successor has already failed when Ratis looks, it sets no timeout and never clears the handover.

**Fix.** The call never throws. Ratis has other ways into that state, so `Watchdog` also reopens a replica whose handover has lasted 3 s. A leader that has committed nothing for 5 s, with entries waiting, says so with its heartbeats, and every server lists it.

**Cost.** None.

**Tests.** `AcknowledgementTest.aHandoverThatIsRefusedAtOnceIsAnsweredSoThatRatisTimesItOut`; `StandstillTest.aHandoverThatNeverEndsIsEnded` and `everyServerNamesAGroupThatTakesNoEntry`.
