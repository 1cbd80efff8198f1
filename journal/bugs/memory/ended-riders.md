# Riders of ended queries got past the limit on vehicles

Status: fixed.

Found by an independent check by a model that wrote none of the product. A million short queries were added and ended, and then their riders reported. Six times the admitted fleet got in, and the servers ran out of heap, also after a restart.

**Cause.** A rider is admitted however full the log is, and "rider" included those of ended queries, which are kept for 120 ticks at 200 bytes each. Not even a standing query was charged for its rider.

**Fix.** Only a query that has not ended lets its rider in, and each is charged for one vehicle. The index by rider is ordered by last tick, so the test is one lookup however many queries a rider has had.
A cluster that holds such a fleet already now starts, since [regions refuse what does not fit](region-without-room.md).

**Cost.** About 8% fewer queries are admitted at k = 10 and W = 60, and more so with a long window.

**Tests.** `QueryTableTest.aRiderCountsOnlyUntilItsLastQueryHasEnded` and `MemoryAccountTest.theRidersOfAllAdmittedQueriesFitBesideAFullLog`.
