# A standby dropped its queries when its owner was founded again

Status: fixed.

**Found by.** A lead from an independent check by a model that wrote none of the product.

**How it showed.** An owner lost its disks, and was founded again from the same folder. Its standby held the only copy of the queries, and replaced them with the new, empty table.

**Cause.** Another founding counted as just another tenure, from which all queries are copied afresh.

**Fix.** A standby takes nothing from another founding than the one that it has copied. Each file of queries is checked too, since it may come before the next description. `status` says to save the queries with `backup --data`.

**Cost.** A cluster that is founded again needs a new standby. It knows of no lease, so the old standby must never be forced.

**Test.** `SwitchCommandTest.aStandbyKeepsItsQueriesIfItsClusterIsFoundedAgain` and `HttpClusterTest.theQueriesOfAnotherFoundingAreNotTaken`.
