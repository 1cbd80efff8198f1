# A rider whose shard and region are lost together gets an empty list

Status: open.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** Two of five servers were killed. About 15 of 40 riders got an empty list, rightly marked `incomplete`, though their followers' shard was up.

**Cause.** Only the server that held an absent shard's paths keeps them. Its heir cannot read them from a shard with no leader.

**To try.** Read the last sealed paths from the surviving replica, for `incomplete` results only. [Best effort](best-effort.md) weighs that.

**Test.** `BestEffortTest.aRiderWhoseShardAndRegionGoTogetherKeepsAList`, expected to fail.
