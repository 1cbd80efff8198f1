# One failed change could keep a client from ever finishing a move off 0.2.0

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md). Until then: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** An addition failed in the new cluster. The ride ended, and its id went to another rider. Both clusters then had the same queries, but `finishMove` asked for a repeat, and the repeat got 409.

**Cause.** That release cannot list its queries, so the step refused while any failed change had not been repeated.

**Fix.** The id of each failed change is read from both clusters. The step refuses only if what stands under it differs.

**Cost.** Two requests for each failed change.

**Test.** `MovingQueriesTest.aFailedChangeThatLaterOnesHaveOvertakenDoesNotBarLeavingAClusterThatCannotList`.
