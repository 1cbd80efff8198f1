# After an old backup was restored, the archive stalled in silence

> **Overturned.** A restore is another cluster, which says where its ticks begin. See [archive-by-shard](../../archive-by-shard.md).

Status: obsolete. See [archive-by-shard](../../archive-by-shard.md). Until then: fixed.

Found by an independent check, by a model that wrote none of the product. The backup was a week old. A minute after the start the archive stopped writing, and the live ticks left the cluster unarchived.

**Cause.** It searched for the log's oldest tick once for each connection, and after that took single steps. The log keeps a backup's ticks for 65 s and then leaps to the present, so it stepped through the whole week.

**Fix.** After 20 single steps it connects and searches again.

**Cost.** None.

**Test.** `ArchiverTest.aLogThatLeapsAheadIsSearchedAgain`.
