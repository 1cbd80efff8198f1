# A query that was added in step 5 was 404 after the next move

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md). Until then: fixed, within the limit below.

Found by an independent check, by a model that wrote none of the product. One backend had finished a move when another added a query. After a second move, the first one's `endQuery` got 404, and the query ran on.

**Cause.** [An earlier fix](same-body-passed-for-the-copy.md) asks whether what the old cluster listed was the query too, but asked by version alone. Such a query is known there by its first tick, which a listing lacks.

**Fix.** `Copies` has one test for both clusters. From a client's second move on, `finishMove` reads the first ticks of the earliest queries that were added after its previous one.

**Not chosen.** Taking any such query for the same. The same body, added again, would then be ended in its place.

**Cost and limit.** Up to 1,000 more reads, within the 10 s that the listing has. If more queries than that stand from step 5 of one move until the next, the others get the 404, which says to end them by id.

**Test.** `MovingQueriesTest.whatAnUnfinishedBackendHasAddedIsKnownAfterTheNextMoveUnlessItWasReplaced`. `anUnfinishedBackendsQueryIsKnownAfterTheNextMoveBehindAThousandOthers` is expected to fail.
