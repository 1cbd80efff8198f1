# `finishMove` refused over a change that had been repeated

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md). Until then: fixed.

Found by an independent check, by a model that wrote none of the product. An `addQuery` timed out on a paused new cluster, and its repeat succeeded. A finished backend then ended the ride and booked another with its id.
From then on `finishMove` told the first backend to repeat its change, and the repeat told it to finish.

**Cause.** [An earlier fix](finish-passed-over-a-failed-change.md) noted failed changes and never forgot one. Their ids were still compared when finished backends had left the old cluster stale.

**Fix.** `MissedChanges` forgets a change when its repeat succeeds, or when a step has compared it without refusing. It passes over one whose repeat found the id taken in the new cluster, [while it still is](taken-id-settled-a-failed-addition.md). So repeating, which the refusal advises, is a way out.

**Not chosen.** Forgetting at any later success with the same id. An end of an earlier `StandingQuery` succeeds and mends nothing.

**Cost.** None.

**Test.** `MovingQueriesTest.aFailedChangeThatIsSettledKeepsNoMoveFromFinishing`.
