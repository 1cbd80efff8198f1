# A standby stopped for good once its owner's servers were replaced

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** After three servers were replaced one by one, the standby could not connect. `--force` then overrode the healthy owner, and lost 10 of 11 queries. The way back failed likewise.

**Cause.** The other cluster's addresses were stored once.

**Fix.** The control leader commits them whenever they change (`Locate`), also in a cluster that has handed over. The given ones are still tried first.

**Cost.** A cluster that has handed over asks its successor every 2 s. One that is stopped while all of the other's servers are replaced still loses it, and says so.

**Test.** `SuccessionTest.bothClustersKeepTheOthersNewAddresses` and `HttpClusterTest.itGoesOnToServersThatReplaceAllTheGivenOnes`.
