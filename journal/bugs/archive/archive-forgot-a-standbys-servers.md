# The archive forgot a standby's new servers, and missed a forced switch

Status: obsolete. See [no-force](../../no-force.md). Until then: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** All of a standby's first servers were replaced, and the archive restarted. After a forced switch it never found the new owner.

**Cause.** Learnt addresses were stored in a history's `archive.json`, and a standby has no history. Its addresses were in memory, and went with a restart or one silent round.

**Fix.** `Whereabouts` keeps in `addresses.json` (format 1) the servers of each cluster that a given address has led to. They are asked for as long as that address is given. It costs one small write when a cluster's servers change.

**Test.** `FindingClustersTest.findsAForcedStandbyWhoseServersWereAllReplacedBeforeARestart`.
