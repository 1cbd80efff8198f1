# A replaced machine with a fresh, writable configuration founded the cluster again

Status: fixed.

**Found by** an independent check by a model that wrote none of the product, after [the first fix](founded-twice.md).

**How it showed.** A cluster grew from one server to three, without systemd, so each had a writable configuration folder of its own. After a power cut the founder's machine was replaced, its files were copied again, and it started first.
It founded a second cluster and acknowledged work. The two histories stayed apart and `problems` said so, but it served on.

Given its backup from before the growth, it went on alone instead. Its term leapt, and the two whole servers set aside everything since, which 0.3.0 had not done.

**Cause.** The record `founded` was only in the lost machine's copy. The files that a founder is given never change.

**Fix.** A server founds without an order only from the cluster's own folder, which has `ca.key` or no `ca.pem`. Anywhere else, a copied disk that knows of no other server waits for a call or for `accept-loss`.

**Cost.** `new-cluster` is a step of every deployment on separate machines.

**Tests.** `FoundedOnceTest.aFreshCopyOfTheConfigurationFoundsNothingWithoutAnOrder` and `aReplacedFounderWithABackupFromBeforeTheGrowthUndoesNothing`.
