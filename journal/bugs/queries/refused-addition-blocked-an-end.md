# A late copy of a refused addition turned away the next end

Status: fixed. No release has it.

**Found by** `tailwatch faults --seed 3 --replicas 5` on four cores, while a server returned with an empty disk.

**How it showed.** A client used an id again. Its `PUT` with no version timed out at the starting server and got 428 at another, so it added the query under a version.
It then read a version and sent `DELETE`, which got 412: the query "may have been changed". The test's client took that for the end, so the checker also reported wrong results and queries. The results were right for the query that still stood.

**Cause,** from the history and the code. The starting server proposed the first `PUT` 0.4 s late. By then a query with that body stood, so it succeeded as a repeat. A repeat counts as a change, since an older end must not undo it.
So a request with no version had reached a later query of its id, against the [rule](../../first-query.md).

| Fix | Against it |
| --- | --- |
| Let it succeed, and note no change | An end that its sender had given up could then remove a query that was just confirmed |
| **Refuse it with 428, like any other change with no version** | A program that uses ids again must name a version also to state a query again |

**Test.** `FirstQueryRuleTest.aLateCopyOfAnAdditionThatWasRefusedDoesNotTurnAwayTheNextEnd`.
