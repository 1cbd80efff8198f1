# A rider whose shard and region were lost together got an empty list

Status: fixed, while one of the shard's replicas is left.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** Two of five servers were killed. About 15 of 40 riders got an empty list, rightly marked `incomplete`, though their followers' shard was up.

**Cause.** Only the server that held an absent shard's paths kept them.

**Fix.** When a holder leaves the map, each heir reads its part of those paths from any replica, and keeps them as silent vehicles: see `Bequest`. No tick waits for that read. A region with such paths lacks a shard, so none of its results is exact.

**Wrong guess.** [We had thought](../../best-effort.md) that this needed a second way to read. But any replica already serves a tick that it has seen sealed.

**Cost.** The paths are one tick older, since the last seal may not have reached that replica. A holder that is lost over 20 ticks after the shard has no heir.

**Test.** `BestEffortTest.aRiderWhoseShardAndRegionGoTogetherKeepsAList`.
