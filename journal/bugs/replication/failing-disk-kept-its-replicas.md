# A server whose disk failed outright stayed ready, and kept its dead replicas

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** 45 s after a disk turned read-only, three shards still had two replicas. One more crash stopped them.

**Cause.** A server drained for a slow or a full disk. One that fails at once is neither.

**Fix.** A ledger that cannot be saved, or a failed probe, is the cause `failing_disk`. It drains as a slow disk does.

**A fix that failed.** At first each relapse doubled the wait before its return, so `problems` said for minutes that a working disk could not be written. An error shows without load, so the wait is now always 10 s.

**Cost.** None.

**Tests.** `DiskErrorTest.aReplicaWaitsForADiskThatFailsAndIsNotRebuilt`, `SicknessTest.aDiskThatKeepsFailingLosesItsReplicasAndReturnsOnceItWorks`.
