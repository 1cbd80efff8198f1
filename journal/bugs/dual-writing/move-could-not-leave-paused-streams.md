# `finishMove` could not leave an old cluster whose streams were paused

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md). Until then: fixed, within the limit below.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** After Ready, the old cluster lost its control quorum but kept a majority of its servers. A client with a feed got no more ticks, and `finishMove` failed after 120 s.

**Cause.** [An earlier fix](slow-old-cluster-skipped-the-comparison.md) asked the old cluster again for as long as a stream heard from it. A paused stream still sends keep-alives.

**Fix.** Keep-alives count as life only for the first 10 s of asking, or half of the step's time if that is less. After that only events do.

**Not chosen.** Counting only events from the start. An election delays events and the comparison together, and a booked query's stream has none.

**Cost.** Leaving such a cluster takes about 10 s longer than leaving a dead one.

**Limit.** An old cluster that neither answers for that long nor has brought a recent event passes for dead, and the comparison is skipped.

**Test.** `MovingQueriesTest.aFeedMovesOffAClusterWhoseStreamsArePaused`.
