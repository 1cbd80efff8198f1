# A restarted archive kept expired ticks again

Status: fixed.

**Found by** reading.

**How it showed.** The manual clock stood still until all of an archive's files had expired. Started again, the archive fetched the same ticks from the cluster's log, and kept them for another `--keep-hours`.

**Cause.** Only the files said how far it had got.

**Fix.** When the last file of a history expires, the file `expired` notes its last tick. It also holds the digest by which an archive sees that the cluster has gone back, or other ticks under the same numbers would be skipped.

**Not covered.** It is written before the files are deleted, unless the disk is too full for that. Only then can a crash between the two leave the old behaviour, once.

**Cost.** A digest of every tick, in place of holding the newest in memory. Earlier releases ignore the file.

**Tests.** `ArchiverTest.ticksThatHaveExpiredAreNotArchivedAgain` and `unlessTheClusterHasGoneBackAndHasOthersInTheirPlace`.
