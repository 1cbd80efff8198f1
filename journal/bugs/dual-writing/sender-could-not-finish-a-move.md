# A client whose token only sends positions could not finish a move

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md). Until then: fixed.

**Found by** reading, and then shown on real clusters.

**How it showed.** Every `finishMove` failed with 403, so the sender could not leave the old cluster.

**Cause.** The step reads the new cluster's version of the queries, to know their copies later. That takes the `query` right.

**Fix.** A client that is refused that right notes nothing, and finishes.

**Cost.** If it later changes to a token with that right, it knows a query from before the move by its body alone.

**Test.** `MoveTest.aSenderWithNoRightToQueriesFinishesAMove`.
