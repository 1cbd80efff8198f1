# With a small window, an archive that was away for under 200 ticks lost some

Status: fixed.

Found by an independent check, by a model that wrote none of the product. With a window of 10, an archive that came back after 141 ticks had missed 16. It says so, and `incident` refuses those ticks.

**Cause.** The log kept 2W + 104 ticks, and the manual's 200 was true only of the default window.

**Fix.** A window under 60 keeps its ticks as long as one of 60. Ended queries, the flow of the reserve for new vehicles and the wait for a disk that cannot prove itself follow.
What expires after such a wait still goes by the true window: a saved log may hold one of the shorter waits, and replaying it must not bring back ticks that were in doubt.

**Cost.** With a window under 60, positions stay on disk up to 118 ticks longer, and that wait is as much longer. A full cluster lets newcomers in more slowly, by up to 46%.

**Test.** `SmallWindowRetentionTest`.
