# In a move, a failed end passed once the old cluster had forgotten its query

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md). Until then: fixed.

**Found by** reading, and then shown on real clusters.

**How it showed.** An end reached only the old cluster, and was not repeated. A busy cluster forgets a query 120 ticks after its end. `finishMove` then passed, and the query ran on in the new one. Its caller had had an exception.

**Cause.** A query whose id the old cluster does not know passed for a finished backend's.

**Fix.** The client notes the tick of a failed end. A query that the end was for, and that had begun in the new cluster by then, makes the step refuse.

**Not chosen.** Refusing for any query of that id or feed. The repeat that the refusal advises would end what a finished backend has added since.

**Cost and limit.** A booking's first tick does not tell when it was added, so a finished backend's booking under that id or feed also makes the step refuse until the end is repeated.
Once the query is forgotten, only the backend whose end failed can tell.

**Test.** `MovingQueriesTest.aFailedEndIsMissedEvenOnceTheOldClusterHasForgottenItsQuery`.
