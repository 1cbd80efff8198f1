# A server whose clock has just leapt can accept an early position

Status: open.

**Found by** the simulation, in one of 2,000 new seeds (621476). It has not been shown on real processes.

**How it shows.** A server's monotonic clock leapt. 39 ms later it accepted positions three ticks ahead, which were `early` for another half second. No result was wrong.

**Cause.** Not confirmed. The server most likely judged by its new time, before a heartbeat had shown the leap.

**Fix.** None has been tried.

**Test.** That seed of `SeedsTest`.
