# One paused server made `moveSubscriptions` skip its comparison

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md). Until then: fixed, within the limit below.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** The old cluster was behind nginx, and had a query that the new one lacked. With one server paused the call passed, and the feed went on without the query.

**Cause.** A move must not need a dead old cluster, and 2 s without an answer passed for death. Behind one address that is a single attempt.

**Fix.** The old cluster is asked again for as long as any of this client's subscriptions hears from it, since a server without a majority ends its streams. If time runs out first, the step fails. Keep-alives [count only at first](move-could-not-leave-paused-streams.md).

**Cost.** Moving off a cluster that has only just died takes about 2 s longer.

**Limit.** If no subscription of the client hears from the old cluster, 2 s of silence still pass for death. So `finishMove` after step 4 then skips the check of the client's own failed changes, whose calls have thrown.

**Tests.** `MovingQueriesTest.aFeedStaysIfTheOldClusterIsSlowToShowWhatTheNewOneLacks`, and `aFeedMovesOffAClusterThatHasJustDied` for the other side. `aFailedChangeIsMissedThoughTheOldClusterIsSlowAndNobodyReadsIt` shows the limit, and is expected to fail.
