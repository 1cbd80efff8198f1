# A trail query's `exact` list lacked vehicles that had started on the rider's own spot

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** With no fault, groups began trips at a rank on a wide map: 24 of 796 `exact` results lacked up to four of them.

**Cause.** `TrailOutlines` sorts its entries by cell and index, and then puts each slot in its index's place. Newcomers' reused slots do not ascend, so the entries were no longer sorted, and a binary search that hit slot 0 skipped the cell's earlier ones.

**Fix.** The constructor sorts the slots first, so no caller can get it wrong.

**Cost.** A sort of each load's newcomers.

**Test.** `EngineFuzzTest`, whose seeds 9033 and 9058 fail without that line.
