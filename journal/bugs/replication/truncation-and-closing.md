# A truncated log was not synced, and closing a replica could hang

Status: fixed.

**Found by.** A review of the code by a model that wrote none of the product.

**How it showed.** Neither was seen on a cluster.

**Cause.** Ratis shortens a segment and does not sync it, so a power cut could bring back entries that a new leader had replaced. As it closes, it waits for its thread to apply all that is committed, and that thread spins for ever once a read has failed.

**Fix.** The shortened segment is synced before anything after it is acknowledged. The thread is told to stop where it is.

**No bug.** Ratis also ignores a truncation that fails. By its code, the write that follows in the same append then closes the log, so nothing is acknowledged and the replica reopens with its old end.

**Cost.** One sync for each truncation.

**Tests.** `AcknowledgementTest.aTruncatedSegmentIsSyncedBeforeWhatFollowsItCounts` and `aReplicaClosesThoughCommittedEntriesCannotBeRead`.
