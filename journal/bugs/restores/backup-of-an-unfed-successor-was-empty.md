# `backup --data` of a successor that was given nothing replaced a good backup with an empty one

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** An owner died before its new standby had reached it, or a restore never got its file. `backup --data` of those folders exited with 0, and wrote 0 queries over a backup of 20.

**Cause.** Before its first checkpoint, a log shows that it is a successor's only by an entry that copies queries. One with no such entry passed for a founder's.

**Fix.** A log with no tick, no query and no finished copy is refused, whoever wrote it.

**Not changed.** Any other backup still replaces the file that `--out` names, even a newer one. Versions and times of two clusters do not say which has the newer queries. After a loss, write to a new file and compare the two.

**Cost.** A founder that never had a tick or a query gives no backup from its folders. That would have held only its settings.

**Test.** `SwitchCommandTest.aStandbyThatNeverReachedItsOwnerReplacesNoBackup`.
