# Leads in the core that were no new bugs

Both verdicts rest on reading the code.

**`Moves.canSwapSoon` may hold up a retirement.** It waits while a healthy voter that is to stay is behind. Adding the new voter meanwhile would end no retirement sooner, since `canSpare` keeps a working replica until three others work.
A voter that is sick, or silent for 2 s, ends the wait. A leader that is to leave needs a steady successor either way.

**With ticks of 100 ms a lease lasts only 3 s.** That is so, and is part of [an open bug](bug-leases-lengthen-outages.md): saving stops 30 ticks into an outage of the control group. No answer depends on the lease's length.
The 30 ticks are part of the control log's format, so a longer lease needs a new one.
