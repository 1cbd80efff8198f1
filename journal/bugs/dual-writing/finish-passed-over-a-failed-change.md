# `finishMove` passed over a change that had failed in the new cluster

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md). Until then: fixed.

Found by an independent check, by a model that wrote none of the product. After `moveSubscriptions` an `endQuery` gave up on a paused new cluster. `finishMove` then succeeded, and the query ran on.

**Cause.** The clusters were compared only for subscriptions that were still on the old one, and in the manual's order none is.

**Fix.** A client notes what its failed changes were about, and both steps compare those queries too. So each backend answers for its own changes. It only refuses, and repairs nothing.

**Not chosen.** Comparing every followed feed again. By then finished backends change only the new cluster, and ticks do not always tell their changes from missed ones, so `finishMove` could refuse for good with no fault at all.

**Cost.** After a failed change, each step lists both clusters' queries. A backend that restarts forgets its failed changes; `tailwatch move` still finds them.

**Test.** `MovingQueriesTest.aMoveIsNotFinishedUntilAFailedChangeHasBeenRepeated`.
