# Repeating move started an ended query again

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md).

Found by an independent check, by a model that wrote none of the product. A backend had left the old cluster, and ended a query on the new one. `move`, run again, copied it back, with nobody to end it.

**Cause.** The old cluster was always taken to be ahead. By the same mistake a ride that was booked again on the new cluster alone was ended, and a query that the old one had ended and forgotten was kept.

**Fix.** `Precedence` decides by the ticks of both clusters' queries. Asking the new cluster for the ended query is not enough, since a busy one forgets it within minutes. So `move.json` keeps the ids that stood on both, and the tick of the first Ready.
After that tick a query is copied only if the new cluster cannot have ended it. Otherwise the run is not ready, and names it.

The first fix still ended a query after Ready if the ticks of the two clusters overlapped. A second check broke that: the old cluster's leftover was ended late, and took a rider's next trip with it. Now only a query that stood on both before the first Ready is ended, known by the version that added it.

**Cost.** An end that the new cluster missed, of a query begun after that, is named and left to its client. `move` writes to the new cluster's folder, and asks the new cluster once for each query that it copies.

**Tests.** `PrecedenceTest`, and `MoveAndArchiveTest.moveIsNotReadyOnceItHasSeenAChangeOfTheOldClusterAloneAndNeverUndoesAnEnd`.
