# An export hung at a site that was replaced by force

Status: obsolete. See [no-force](../../no-force.md). Until then: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** An open export at the old site never ended, and a new one got no reply.

**Cause.** It knew of a handover, but not of a lease that had run out.

**Fix.** Once the lease has run out, a tick beyond it gets 503 with `Tailwatch-Not-Owner`, and an open export is broken off there.

**Cost.** An export at an owner that only waits for its standby must resume too.

**Test.** `OwnershipApiTest.anExportDoesNotWaitBeyondALeaseThatHasRunOut`.
