# Force undoes a change that was shown, or keeps part of a batch

Status: obsolete. See [no-force](../../no-force.md). Until then: open. **Found by** an independent check by a model that wrote none of the product.

**How it shows.** In a cut between the sites a change of a query gets 504, but the owner serves it for the rest of its lease. After `switch --force` an ended query stands again, and a feed gives a replaced query's results under the id with no `started`.
Of a batch of 8,000 that was being copied when the owner died, 4,000 stood. No acknowledged change is affected.

**Cause.** `Receipts` holds back only the reply. Streams and reads show a change at once. The standby takes a copy in entries of 1,000 rows, and force kept those that it had.

## Part of a batch

**Fix.** If a copy is half done, force drops the queries that one version added together, after the last whole copy. None of those was acknowledged, since the standby's receipts name only whole copies.
A file lists its changes after all its queries, so a batch stays if it is no newer than a change that has come.

**What is left.** A query that is alone with its version stays. It may be a replacement, and dropping that would leave an acknowledged ride with no query. The rows do not say which it is, and the replaced query may be forgotten.
`backup --data` of such a standby also still has the part.

**Cost.** One pass over the table, only at such a force. An unacknowledged batch that had come in full goes too, if the rest of its file's queries had not. No format changes, and no earlier release wrote the entry.

**Tests.** `ForcedQueriesTest`, of which `forceLeavesNothingOfABatchWhoseCopyStoppedAfterOneQuery` is expected to fail, and `QueryCopyTest.forceLeavesAllOrNoneOfABatch`. The latter now begins with a whole copy, without which no standby is forced.

## A change that was shown

**Tried, and not kept.** The owner fixed no tick past a change that the standby had not confirmed. In the simulation a cut then served no tick with such a change, and 20 changes a second held up nothing.
But at 100 a second, with no fault, the fixed tick fell 8 behind within 20 s. Each new change takes effect just after the tick that is held, so it holds that tick again, and ticks move on only when no change is on its way.
Dating a change later needs more than the two ticks by which the control log's format lets it be put off. Reads would also still show the change.

**Weighed, and not built.**

| Option | Against it |
| --- | --- |
| A change takes effect only after the lease that has been granted | Every ride would start and end 30 ticks late |
| The successor marks every query as `started` | Every subscriber drops its evidence, and ended queries still return |
| A change takes effect only once the standby has all of it | The likely fix. Both control logs need entries for pending changes. |

Meanwhile, after a force, read each query whose change got no answer, and make the change again.

**Test.** `EnlistedStandbyTest.forceUndoesNoChangeThatTheOwnerHasShown`, expected to fail.

**How it ended.** `--force` is refused. `backup --data` of a standby takes the last whole copy, so it has no part of a batch (`StoppedControlTest.aStandbyThatStoppedInTheMiddleOfACopyGivesNoPartOfABatch`).
