# A server whose clock had just leapt accepted an early position

Status: fixed.

**Found by** the simulation, in one of 2,000 new seeds (621476). It was not shown on real processes.

**How it showed.** A server's monotonic clock leapt by 959 ms. 39 ms later it accepted positions three ticks ahead, which were `early` for another half second. No result was wrong.

**Cause.** A leap of under a second counts in the time until it is corrected, and the time is marked as doubtful. `Forwarder` looked at that mark only for a position that had seemed early before.

**A fix that was undone.** While the time might be ahead, a position that would be early without that second waited for the doubt to end. The seed passed. But a server that is cut off is in the same doubt, and failed such positions with `TimeInDoubtException`, where `ShardedLogTest` requires an outcome.

**Fix.** Such a position waits only while the server has its majority, and is `unavailable` once it has none.

**Cost.** After a leap, or 250 ms without a heartbeat, positions that are two ticks ahead wait for a round trip and up to 10 ms more. With ticks of under half a second, so can the current tick's.

**Test.** `EarlyPositionsTest.aClockThatHasJustLeaptByUnderASecondMakesNoEarlyPositionTimely`.
