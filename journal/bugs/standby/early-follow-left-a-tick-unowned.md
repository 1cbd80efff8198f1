# An early --only-follow left the last tick with no owner

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** Up to all 40 timely positions of T − 1 were refused by both clusters.

**Cause.** The old cluster followed as soon as its successor showed a first tick, which is during T − 1.

**Fix.** It follows only after the deadline of T, and once the successor has no tick left to copy.

**Cost.** The way back begins about three ticks later.

**Test.** `SwitchSeedsTest.aClusterFollowsItsSuccessorOnlyAfterItsOwnLastTick`.
