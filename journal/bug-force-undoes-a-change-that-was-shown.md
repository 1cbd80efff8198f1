# Force undoes a change that was shown, or keeps part of a batch

**Status:** open. **Found by** an independent check by a model that wrote none of the product.

**How it shows.** In a cut between the sites a change of a query gets 504, but the owner serves it for the rest of its lease. After `switch --force` an ended query stands again, and a feed gives a replaced query's results under the id with no `started`.
A batch of over 1,000 queries that was being copied when the owner died stands in part. No acknowledged change is affected.

**Cause.** `Receipts` holds back only the reply. Streams and reads show a change at once. The standby takes a copy in entries of 1,000 rows, and force keeps those that it has.

**Fixes that were weighed, and not built.**

| Option | Against it |
| --- | --- |
| The owner gives no result past a change that is not copied | Any pause of the standby stops all riders' results at once |
| The successor marks every query as `started` | Every subscriber drops its evidence, and ended queries still return |
| Force is refused while a copy is half done | A site that dies during a large batch needs a restore, whose backup has the same half |
| A change takes effect only once the standby has all of it | The likely fix. Both control logs need entries for pending changes. |

Meanwhile, after a force, read each query whose change got no answer, and make the change again.

**Tests.** `EnlistedStandbyTest.forceUndoesNoChangeThatTheOwnerHasShown` and `QueryCopyTest.forceLeavesAllOrNoneOfABatch`, both expected to fail.
