# Five replicas were accepted where they had no safe place

Status: fixed.

**Found by** a review of the code by a model that wrote none of it.

**How it showed.** By reading. `set-replicas --replicas 5` counted dead servers, and looked at no disk, zone or resharding. With zones of three, one and one servers it turned shards that survived any zone into shards that one zone commits alone.
A resharding could also begin while replicas were moving.

**Cause.** Each operation had its own list of objections.

**Fix.** [`LongOperations`](../../safe-steps.md#which-operations-may-overlap) has them all.

**Test.** `LongOperationsTest`.
