# `move` trusted the record of an earlier founding of the new cluster

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md). Until then: fixed.

Found by an independent check, by a model that wrote none of the product. It ended an acknowledged query, and revived another rider's.

**Cause.** `move.json` named only the old cluster, and the new one's versions had begun again.

**Fix.** Versions [no longer begin again](../restores/restored-cluster-gave-a-version-again.md), and the record, now of format 2, names the new cluster's founding. It outlives a restore, since clients that have left the old cluster stay away.

**Test.** `QueryCopyTest.aRecordCountsOnlyForTheFoundingThatItNames`.
