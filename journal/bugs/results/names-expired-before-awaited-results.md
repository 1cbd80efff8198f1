# On the manual clock, names expired before a connected subscriber got its results

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** A recording's last close leapt to tick 1,000 while a subscriber took 0.8 s for each event. Ticks 16 to 70 came as `incomplete`, with no fault. With numbers for ids they were `exact`.

**Cause.** Servers keep results for a subscriber that lags, but a gateway looks their names up at delivery, and the log aged by the published tick.

**Fix.** Gateways announce the oldest tick that a stream awaits, and stores the oldest that they hold (`AwaitedResults`). The log ages no further than the later of the two.
Holding it for every kept result would have been simpler, but would keep vehicles that have left for as long as no newer result comes, and so refuse new ones in a full cluster. Holding it for every stream would let one that never catches up fill the disk.

**Cost.** A message to each server every 32 ticks while a stream is open, on the manual clock only.

**Test.** `TickClockTest.theManualLogAgesNoFurtherThanAResultThatIsAwaitedAndHeld`.
