# A server that had asked for a longer silence held up a resume

Status: fixed.

**Found by.** Seed 17 of the simulation.

**How it showed.** Five of sixteen servers were cut off, one of them just after its clock had leapt. A resumed stream on the majority waited 1.5 s.

**Cause.** A stream stops waiting for several servers only when all the others miss them too, and a server was missed only once it was not up. That one stayed up for 1.5 s.

**Fix.** A server that has left heartbeats unanswered for 140 ms is missed too.

**Cost.** If two servers that are excused stall together, results that only they hold are `incomplete` after 250 ms, as with any others.

**Test.** `SeedsTest.noSeedBreaksAPromise`, whose seed 17 fails without it.
