# On the manual clock, an old status made an archive answer for ticks from before a restore

Status: obsolete. See [archive-by-shard](../../archive-by-shard.md).

> **Overturned.** A restore is another cluster, which says where its ticks begin. See [archive-by-shard](../../archive-by-shard.md).

Found by reading, and shown with a scripted cluster only. After a restore, an archive notes the current tick as the first that this history served, and `incident` refuses earlier ones.

**Cause.** On the manual clock that tick came from `/v1/status`, which is old on a server that is cut off or catching up. With a status at tick 1 and the cluster at 20,
the archive vouched for ticks 3 and 4, whose subscribers may have been shown something else.

**Fix.** The tick comes from a page of `/v1/queries/history`, which a server gives only once it has caught up with the control group.

**No bug.** The status's tick also bounds the search for the oldest tick in the log. An old one only costs more requests, since no tick is passed over unless it, or a later one, was answered with 404. The wall clock goes by the time.

**Cost.** One more request when the archive finds that a cluster has gone back.

**Test.** `ArchiverTest.norDoesTheOldStatusOfAServerThatIsCatchingUpMakeItEvidence`.
