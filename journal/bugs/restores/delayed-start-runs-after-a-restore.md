# A restored cluster runs a delayed start of a ride that ended after its backup

Status: limit.

**Found by.** An independent check by a model that wrote none of the product.

**How it shows.** A ride begins and ends after the backup. A proxy or a queue delivers its start to the restored cluster, and the ride runs until its end is sent again. A start that names a version is refused.

**Cause.** Nothing that survives knows of that ride. The late copy has the same bytes as the request with which an owner adds a running ride that the backup lacks.

**Considered, and not built.**

| Option | Against it |
| --- | --- |
| Refuse additions with no version for an hour after a restore | A program that uses each id once would watch no new rider for that hour, to spare a few ended rides their results |
| Refuse a start whose `as_of` is before the restore, unless it names the new cluster | Sending a queue again is how the missing rides come back, and every program that does so would have to learn the name. That replay has the ends too, so it already mends this. |

**Test.** `OrderedChangesTest.aRestoredClusterRunsNoDelayedStartOfARideThatEndedAfterItsBackup`, which is expected to fail.
