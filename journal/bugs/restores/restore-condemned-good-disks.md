# After a restore, the next power cut condemned the restored disks

Status: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** Two of three servers are restored, and the third rejoins. After the next restart of all, the two called their own disks old, and the cluster waited for `accept-loss`.

**Cause.** The third server remembered the counters that the two had reached in the history that was given up. Theirs went on from the backup's, at two a second.

**Fix.** A disk's counter leaps to the time at which any of its groups resumed, which is past every counter of an earlier history. A disk that is found to be old also leaps to the time, and no longer by a million.

**Cost.** None.

**Test.** `RestoreTest.aPowerCutAfterARestoreCondemnsNoDisk`.
