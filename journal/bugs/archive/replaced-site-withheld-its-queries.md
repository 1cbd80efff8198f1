# A replaced site never gave the archive its last queries

Status: obsolete. See [no-force](../../no-force.md). Until then: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** The owner was cut off, served 30 more ticks, and was replaced by force. The archive later got those ticks' positions, but not their queries, so `incident` refused them.

**Cause.** `GET /v1/queries/history` was refused once the lease had run out, like a read of the present queries.

**Fix.** It is answered. It says which ticks are fixed, and all of those were that cluster's own.

**Cost.** None.

**Test.** `LogApiTest.aClusterWhoseLeaseHasRunOutStillListsTheQueriesOfItsOwnTicks`.
