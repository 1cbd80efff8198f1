# After a move, a subscription skipped the ticks before its query was copied

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md). Until then: fixed.

Found by an independent check, by a model that wrote none of the product. `subscribeToQuery` with a `StandingQuery` from before the move began at the copy's first tick.

**Cause.** The copy has no earlier ticks, and a stream's first event was not checked against the acknowledged first tick.

**Fix.** The listener gets each of those ticks as `INCOMPLETE`, like any old tick whose result a cluster does not have. Only the first is marked as the start.

**Not chosen.** Failing would keep a backend that restarts from following any query from before the move. The old cluster may be gone, or out of date.

**Test.** `MovingQueriesTest.aSubscriptionThatIsOpenedAfterTheMoveBeginsAtItsQuerysFirstTick`.
