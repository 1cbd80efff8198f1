# The same body, added again during a move, passed for a query's copy

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md). Until then: fixed where the old cluster can tell, and otherwise open.

Found by reading. During a move a backend ended a query from before it, and added the same one again. After `finishMove`, an `endQuery` with the first `StandingQuery` ended the second query.

**Cause.** A copy does not name its original, so the client took any query with the same body that was added before `finishMove`.

**Fix.** The old cluster has seen both changes, so `finishMove` notes the added versions that it lists. If a later query had the id there, the new cluster's is that one's copy, and the end gets 404.

**Dropped.** Also refusing if the old cluster lists nothing under the id. An end that has reached only the old cluster looks the same, and would then leave its copy running.

**What is left.** The old cluster cannot tell if the backend that made the changes had already left it, if it is dead, or if its release has no added versions. The new one then holds a query with that body and a later first tick, just as if
`tailwatch move` had copied it then. A subscription that is opened before `finishMove` goes by the body too, and so does a query that is added again for the same first tick. The rider is always the same.
Only a mark that is stored with each copy would close it, which changes the control log's entries and checkpoint.

**Cost.** `finishMove` lists the old cluster's queries, and waits up to 2 s for one that is dead, or 10 s for one that dies meanwhile. The client keeps two numbers for each query.

**Tests.** `MovingQueriesTest.theSameBodyAddedAgainDuringTheMoveIsNotTheCopy`, with `aQueryIsKnownByTheCopyOfItsCopy` and others for copies that must still be found. `theSameBodyPutInItsPlaceByAFinishedBackendIsNotTheCopy` is expected to fail.
