# An old shard that is away for 15 s at a resharding's cut costs two windows

Status: open.

**Found by** design, with [resharding](../../resharding.md).

**How it shows.** The new shards go on without its last ticks, and results are `incomplete` for two windows. At any other time a shard may be away for about 30 s. Nothing that was acknowledged is deleted.

**Cause.** A new shard seals nothing of its own before the last copy, so its positions stay on the heap while it waits.

**Tried.** Waiting 30 s passes the test below. But an open tick takes 20 bytes a vehicle on each replica, so 15 more take 300, where admission charges a replica 124 to 200. A replica that runs out of heap closes, which is worse.
Copying from a survivor's files gains nothing, since the missing ticks were never sealed. A fix needs open ticks that can go to disk.

**Test.** `ReshardingTest.anOldShardThatIsAwayAtTheCutGetsAsLongAsAnyOther`, expected to fail.
