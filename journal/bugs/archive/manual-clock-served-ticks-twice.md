# On the manual clock, `incident` gave the lost history for ticks that were served again

> **Overturned.** A restore is another cluster, which says where its ticks begin. See [archive-by-shard](../../archive-by-shard.md).

Status: obsolete. See [archive-by-shard](../../archive-by-shard.md). Until then: fixed.

Found by an independent check, by a model that wrote none of the product. A restored cluster closed 30 ticks a second time, with another rider under a query's id, before the archive came back. `incident` wrote the first rider's results for them, and exited with 0.

**Cause.** A history is known to have served the ticks from when the archive first met it. `incident` took it to have served none before those, which holds only for a clock that cannot go back.

**Fix.** `archive.json` notes that the manual clock went back. `incident` then refuses an earlier history's ticks from before that meeting, and names `--history`.

**Not chosen.** Refusing only ticks that the later history holds. It may have served more than the archive got, and the cluster does not know its backup's tick.

**Cost.** After a restore on the manual clock, earlier ticks need `--history 1`. `archive.json` has format 3. Earlier formats are read as they are, and do not have the note.

**Tests.** `ArchiverTest.onTheManualClockARestoredClusterMayHaveServedTheSameTicksAgain`. `ArchiveTest.anArchiveOfFormat2IsRead`.
