# A query that was left in the old cluster kept the same rider's next one from being ended

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md). Until then: fixed.

Found by an independent check, by a model that wrote none of the product. A backend that had finished the move ended a query and added the same body again. One that had not finished got 404 when it ended that query, which ran on.

**Cause.** The first query still stood in the old cluster, so the second looked like its copy, and a copy is left while its original stands.

**Fix.** A query that the new cluster has under the `StandingQuery`'s own version is no copy, and is ended without asking the old cluster.

**Cost.** None.

**Test.** `MovingQueriesTest.whatAFinishedBackendHasLeftInTheOldClusterKeepsNoLaterQueryFromEnding`.
