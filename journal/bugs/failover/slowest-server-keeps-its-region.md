# The slowest server keeps its region while two others drain

Status: open.

**Found by** [the day on ten machines](../../runs/figures-of-0.7.0.md#the-day-in-turn-with-the-last-release) whose hosts were very busy.

**How it shows.** Five servers were slow in turn, and server 4 was the worst: it began ticks up to 1.6 s late. Three times it gave up its region, and had to take it back within 10 s.
For the run's last 55 ticks 11% of the results were stale.

**Cause.** So that the others have room, only two of ten servers may give up their regions. `Drainer.canBeSpared` gives those places to the lowest ids, so that two which fall sick together agree. It does not ask which is slower.
0.6.0 has the same rule.

**To try.** Announce how slow a server is, in coarse steps, and order by that before the id.

**Test.** `SickServerTest.theSlowestServerGivesUpItsRegionBesideTwoSlowOnes`, which is expected to fail. Beside one slow server the same scenario passes.
