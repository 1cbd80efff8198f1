# In a move, an end that fell on the query's `until_tick` was not made in the new cluster

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md). Until then: fixed.

Found by an independent check, by a model that wrote none of the product. `endQuery` succeeded, but the new cluster still listed the query, and refused the id's next one for a tick.

**Cause.** A copy is left if its original stands in the old cluster, as it does when it has been added again. The client took a query to stand unless its last tick was before its `until_tick`.

**Fix.** A query with an `until_tick` must also be in the old cluster's list, which leaves out all that have been ended. The end of a feed and an overtaken addition use the same test.

**Cost.** One more read in that case.

**Test.** `MovingQueriesTest.anEndThatFallsOnTheQuerysOwnLastTickReachesBothClusters`.
