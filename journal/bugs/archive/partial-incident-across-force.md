# `incident --partial` refused a ride across a forced switch

Status: obsolete. See [no-force](../../no-force.md). Until then: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** It said that the query might have ended, though the archive had it on both sides.

**Cause.** No history lists the queries of the ticks between the two owners.

**A fix that was undone.** A query counted as standing between any two ticks in which it is listed. A second independent check restored a backup that revived an ended query, and got 23 `exact` results for ticks in which it had ended.
That fix also still refused a ride that ends between the two owners.

**Fix.** `--partial` bridges a tick only if the archive has neither its queries nor all its positions, so its result is always `incomplete`. The query must also be in a file that reaches that tick or a later one, and no file may say that it ended before.

**Cost.** If the archive missed a query's end and a restore revived it, the missed ticks get `incomplete` results, and are named as missing.

**Tests.** The four whose names begin with `aRideThat` in `KeepingEvidenceTest`.
