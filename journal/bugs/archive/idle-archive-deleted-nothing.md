# An archive deleted nothing while the manual clock stood still

Status: fixed.

Found by an independent check, by a model that wrote none of the product. Files stayed for as long as no tick closed, whatever `--keep-hours` said.

**Cause.** It deleted only after a tick or a failure, and never the file that was open.

**Fix.** `PositionExport.poll` returns after 5 s of an open tick. The archive then closes its file, and deletes what has expired. It also does so while it waits for a cluster's first tick.

**Not chosen.** A timer's thread could delete the file that is being written.

**Cost.** None: such a pause already began a new file.

**Test.** `ArchiverTest.filesExpireWhileTheManualClockStandsStill`.

**A flaw in the fix.** It closed the open file after any silence of 5 s, so a second check got one file for each tick of over 5 s. The file is now closed only once it is due to expire. `ArchiverTest.aTickThatIsLongInClosingBeginsNoNewFile` shows it.
