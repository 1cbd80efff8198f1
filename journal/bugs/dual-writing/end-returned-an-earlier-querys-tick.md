# In a move, `endQuery` returned the last tick of the id's earlier query

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md). Until then: fixed.

Found by an independent check, by a model that wrote none of the product. A query ran out. A backend that had finished the move used its id again, and one that had not ended that query by id. The tick that it got was before the query's first.

**Cause.** The answer was the old cluster's unless its query had been cut short, and one that has run out has not.

**Fix.** The answer is of the query that this call cut short, or else of the one that ended last. If a finished backend has already ended the query in the new cluster, that earlier tick is returned, since nobody reads the old one by then.

**Cost.** None.

**Tests.** `MovingQueriesTest.anEndReturnsTheTickOfTheQueryThatAFinishedBackendHasAdded` and `anEndThatOneClusterHasHadReturnsTheNewClustersTick`.
