# An archive that was first started after a restore gave wrong evidence

Status: obsolete. See [archive-by-shard](../../archive-by-shard.md).

> **Overturned.** A restore is another cluster, which says where its ticks begin. See [archive-by-shard](../../archive-by-shard.md).

**Found by** reading, and then shown on real processes.

**How it showed.** A subscriber had exact matches in ticks between a backup and its restore. An archive was started after the restore, and `incident` wrote `no_path` for those ticks and exited with 0.

**Cause.** A new archive took its first history to have served every tick. A restored cluster seals the ticks since its backup as empty, and exports them.

**Fix.** `/v1/status` has `restored_ms`, the time of the last restore or accepted loss. A new archive answers only for the ticks from then on, and `--history 1` reads the earlier ones. The manual clock has no tick for a time, so there it answers for the ticks after its own start.

**Cost.** On the manual clock, a new archive of a cluster that was ever restored needs `--history 1` for ticks that had closed before it started.

**Not mended.** Volume snapshots of all servers from one moment cannot be told from a power cut, so no server knows of that restore.

**Tests.** `ArchiverTest.aNewArchiveIsNoEvidenceOfTicksFromBeforeARestore` and `onTheManualClockAnyClosedTickMayBeFromBeforeTheRestore`.
