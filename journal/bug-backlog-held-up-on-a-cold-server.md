# A stream's backlog is held up on a server that has just started

Status: open. One more cause is fixed.

**Found by** `tailwatch faults --seed 31 --faults majority-down,long-outage` on four cores, as `HELD_UP`. [An earlier entry](backlog-on-busy-cores.md) has the profile.

**How it shows.** A feed resumes 150 ticks back after a restart of all, and reaches the present more than 1.25 s after its server first takes a query.

**One cause.** A batch took only as many ticks as it could sort out in 5 ms by the clock. Waiting for a core thus made more batches, each of which waited again.

**Fix.** The 5 ms are CPU time. With 1 ms of waiting between any two readings of a simulated clock, a backlog of 160 ticks looks its feed up 5 times instead of 33.

**What is left.** That command passed once without this fix and once with it, about 0.5 s and 0.7 s into its limit, so the runs show no gain. Both had up to a dozen writes for a backlog, 50 to 600 ms apart, while five cold servers shared four cores.
A stream also opens some seconds before its server can serve it.

**Tests.** `LargeEventsTest.waitingForACoreDoesNotCutABacklogIntoSmallBatches`, and `aColdServerGivesABacklogWithinTheFaultTestsLimit`, which is expected to fail.
