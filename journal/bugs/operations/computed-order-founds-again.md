# A job that computes `found --at` founds the cluster again on empty disks

Status: fixed. **Found by** reading the journal.

**How it showed.** After all disks are lost or swapped, such a job starts an empty cluster, with exit code 0. So does making `new-cluster` again.

**Cause.** Empty servers look as they did on the first day. See [an order that founds once](../../an-order-that-founds-once.md).

**The first fix.** `found` noted its order in the folder's `founding-order`, and refused another. With a read-only folder, or a fresh copy each time, the second run had the same inputs as the first but for the time.

**Fix.** The time is in `config.json`, so a job gets a new one only with a new cluster id. `found --at`, `founding-order` and `new-cluster` are gone.

**Cost.** To found a cluster anew on purpose takes a person at a terminal, or a new `init`.

**Tests.** `MockServersTest.aJobCannotChooseTheTime` and `everyCopyOfAFolderGivesTheSameOrder`, `FounderTest`, `OrchestratorTest`, and `FoundedOnceTest.aFreshCopyOfTheConfigurationFoundsNothingWithoutAnOrder`.
