# A server whose clock had just leapt accepted an early position

Status: fixed.

**Found by** the simulation, in one of 2,000 new seeds (621476). It was not shown on real processes.

**How it showed.** A server's monotonic clock leapt by 959 ms. 39 ms later it accepted positions three ticks ahead, which were `early` for another half second. No result was wrong.

**Cause.** A leap of under a second counts in the time until it is corrected, and the time is marked as doubtful. `Forwarder` looked at that mark only for a position that had seemed early before.

**Fix.** While the time may be ahead, a position that would be early without that second waits for the round trip that ends the doubt.

**Cost.** That round trip, for such positions only.

**Test.** `SeedsTest.noEarlyPositionIsAcceptedInSeed621476`.
