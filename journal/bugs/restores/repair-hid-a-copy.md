# A backup that needed repair passed for the original at its second start

Status: obsolete. See [no-choice-between-histories](../../no-choice-between-histories.md).

The mechanism that this describes is gone: see [no choice between histories](../../no-choice-between-histories.md).

**Found by.** Reading. It shows on real replicas in a test.

**How it showed.** A founder's backup from before the cluster grew has an empty vote file, or a damaged end of a log. It starts and waits, as a copy must. It is started again, and leads alone.

**Cause.** A ledger names the file that it was written to, which gives a copy away. Replicas are opened before the disk is checked, and a repair saves the ledger, which then named its new file.

**Fix.** A copy's ledger names no file until the disk has been admitted.

**Cost.** None.

**Test.** `FoundedOnceTest.aBackupThatNeedsRepairIsStillACopyAtItsSecondStart`.
