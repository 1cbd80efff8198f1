# move saw a backend change only the old cluster, and said Ready

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md).

Found by an independent check, by a model that wrote none of the product. `move` printed that it had copied a further change, and exited with 0. That backend's next query was missing from the new cluster.

**Cause.** Only the last pass over the queries could object.

**Fix.** Any pass after the first that has to copy a change ends the run as not ready. Starting the count of whole ticks again was rejected: a backend that is quiet for two windows has still not been told of the new cluster.

**Cost.** A `move` that is started before all backends write to both must be run again.

**Test.** `MoveAndArchiveTest.moveIsNotReadyOnceItHasSeenAChangeOfTheOldClusterAloneAndNeverUndoesAnEnd`.
