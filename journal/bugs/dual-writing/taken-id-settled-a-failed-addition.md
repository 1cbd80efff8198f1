# In a move, a 409 from the new cluster settled a failed addition for good

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md). Until then: fixed.

**Found by** reading.

**How it showed.** An addition took effect in the old cluster and got 409 from the new one, where the id's earlier query was yet to be ended. That end was then repeated, and `finishMove` passed without the addition.
One taken id also hid every other query of its `addQueries`. The caller had had an exception.

**Cause.** [An earlier fix](finish-refused-over-a-repeated-change.md) forgot a change at any 409, since a finished backend may be using the id.

**Fix.** Such a failure is noted like any other. A step passes over it only while another query holds that very id in the new cluster, when no repeat could help, and does not forget it then.

**Not chosen.** Refusing then too. The only way out would be to end a query that may be a finished backend's. If the holder is there because an end failed, the backend whose end it was refuses.

**Cost.** After a 409, each step lists the new cluster's queries once more.

**Tests.** `MovingQueriesTest.anAdditionThatFoundItsIdTakenIsMissedOnceTheIdIsFree` and `aTakenIdDoesNotSettleTheRestOfItsBatch`.
