# A job that computes `found --at` founds the cluster again on empty disks

**Status:** open in part. **Found by** reading the journal.

**How it showed.** After all disks are lost or swapped, such a job starts an empty cluster, with exit code 0. So does making `new-cluster` again.

**Cause.** Empty servers look as they did on the first day. See [an order that founds once](an-order-that-founds-once.md).

**Fix.** `found` notes its order in the folder's `founding-order`, and refuses another.

**What is left.** With a read-only folder, or a fresh copy each time, the second run has the same inputs as the first but for the time. Only state outside the disks and the folder could tell them apart.

**Cost.** To found a cluster anew on purpose, delete that file.

**Tests.** `MockServersTest.aJobThatComputesItsTimeFoundsOnce`, and `alsoIfItHasAFreshCopyOfTheFolderEachTime`, which is expected to fail.
