# A full cluster's backup did not restore on the same servers

Status: fixed.

Found by an independent check by a model that wrote none of the product. A cluster took rides until it was full, and then ends of rides that it did not have. Its restore stopped for good after 16,424 of 17,488 queries. A standby's first copy used the same check.

**Cause.** An owner lets the rows of ids pass the limit by a sixteenth. A copy takes queries and rows in order of id, and held both together against the limit itself.
By reading, a standby also charged the owner's riders twice, as vehicles and in their queries, and so had less room than the owner had when it admitted them.

**Fix.** `QueryLimit.holdsCopy` is the one rule for a restore's check, its copy and a standby. The queries alone must fit, and with the rows they may take an eighth more. `MemoryAccount.copiedQueryLimit` counts riders once, and adds a 32nd, since two clusters never measure quite the same load.

**Cost.** A successor may hold a sixth more than it would admit. That comes out of what its searches keep.

**Test.** `FullOwnerTest`, `MemoryAccountTest.queriesWhoseRidersCameAfterAFullLogCanBeCopiedToTheSameHeap`, and `FullHeapTest` on real servers.
