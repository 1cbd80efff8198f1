# A subscription to a feed could not move off release 0.2.0

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md). Until then: fixed.

**Found by** reading, and then shown on real clusters.

**How it showed.** Every `moveSubscriptions` and `finishMove` failed with 405.

**Cause.** They compare the feed's queries in both clusters, and 0.2.0 cannot list its queries.

**Fix.** With such a cluster a step refuses only until this client's own failed changes have been repeated, or [their ids are alike in both](failed-change-barred-leaving-0-2-0.md).

**Cost.** Another backend's failed change does not keep the feed from moving off 0.2.0. That backend's steps refuse, and `tailwatch move` finds the change.

**Test.** `MovingQueriesTest.aFeedMovesOffAClusterThatCannotListItsQueriesOnceFailedChangesAreRepeated`.
