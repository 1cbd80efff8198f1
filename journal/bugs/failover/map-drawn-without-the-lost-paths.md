# The first move after a loss took the lost ranges for empty

Status: fixed.

**Found by** reading the control leader's log of a zone's loss under the day's load, on ten separate machines.

**How it showed.** The zone's servers were lost in two steps, with a recovery for each. A second later the leader planned a move from costs that came to 4,059 ms, where the whole was 5,708.
One heir went from 1.06M paths to 1.5M, and could not fetch them in time. The share on time had risen to 73%, and fell to 46% in that map's first tick.

**Cause.** A recovery awaited reports from its own first tick on. But regions may end that tick, and the next, under the map that it replaced. Their reports then lack the lost servers' paths, and those servers' own last reports are dropped as older.

**Fix.** A region reports no cost under a map that it knows to be replaced. Since it may not know yet, the planner also passes over the reports of a recovery's first tick.

**Cost.** After one recovery in four, the first move comes four ticks later. The case has not been run again on those machines.

**Tests.** `TickDriverTest.regionsThatEndATickUnderAReplacedMapReportNoCost` and `SteeringTest.noMoveGoesByReportsOfARecoverysFirstTick`.
