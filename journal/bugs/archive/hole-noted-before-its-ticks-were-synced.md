# A power cut could lose the ticks before a hole, unreported

Status: fixed.

Found by reading, by a model that wrote none of the product. It was never shown.

**Cause.** The archive stored a shard's hole durably while up to 2 s of the ticks before it were not synced. The next run goes on after the hole.

**Fix.** `ShardFollower` closes the shard's file first, which syncs it.

**Cost.** None: the next tick begins a new file anyway.

**Test.** None. The archive's tests have no disk that loses unsynced writes.
