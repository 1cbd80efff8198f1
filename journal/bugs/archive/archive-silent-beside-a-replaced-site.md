# An archive raised no alarm beside a replaced site

Status: obsolete. See [no-force](../../no-force.md). Until then: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** The archive could reach only the old site after a forced switch. It lost 300 ticks, and never printed `NOT ARCHIVING`.

**Cause.** It took any cluster that had not handed over for a working owner.

**Fix.** A cluster at the end of its lease counts as stopped.

**Cost.** The line also comes while an owner waits for a standby that was not forced.

**Test.** `KeepingEvidenceTest.aClusterAtTheEndOfItsLeaseIsNoSignThatAllIsArchived`.
