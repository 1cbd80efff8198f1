# The slowest server keeps its region while two others drain

Status: fixed.

**Found by** [the day on ten machines](../../runs/figures-of-0.7.0.md#the-day-in-turn-with-the-last-release) whose hosts were very busy.

**How it showed.** Five servers were slow in turn, and server 4 was the worst: it began ticks up to 1.6 s late. Three times it gave up its region, and had to take it back within 10 s.
For the run's last 55 ticks 11% of the results were stale.

**Cause.** So that the others have room, only two of ten servers may give up their regions. Those places went to the lowest ids, so that two which fall sick together agree. 0.6.0 has the same rule.
The test showed a second cause, and went on failing when the first was mended. Once two others were slow, they set the bar, and the slowest no longer counted as slow at all.

**Fix.** A sick server announces the worst that it has been held up, as a power of two, and the places go by that. One that is sick already is compared with the typical server.
Servers that are only somewhat slow no longer ask for a place: they [get a smaller share](../../shares-by-time.md).

**Cost.** One more announcement at each doubling of a sick server's wait.

**Tests.** `LateServerTest.theSlowestTakesThePlaceOfALessSlowOne` for the first cause, and `SickServerTest.theSlowestServerGivesUpItsRegionBesideTwoSlowOnes` for the second.
