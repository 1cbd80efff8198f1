# In a move, listeners got a tick after the last one that `endQuery` returned

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md). Until then: open.

Found by an independent check, by a model that wrote none of the product. It took a change at the turn of a second. Going back, they lost their last tick instead.

**Cause.** A change reaches the two clusters one after the other, and each made it at its own current tick.

**Fix.** The client names one tick for both, a tick ahead, with `after_tick`. That leaves a whole tick for the second. If they still differ, `endQuery` returns the earlier last tick, and its own client's subscription to the query stops there. That client's feeds leave out any later result that is yet to come. A feed that goes back is told of a query that started there a tick sooner.

**What is left.** The ticks differ if the old cluster is of a release before 0.4.0, which has no `after_tick`, or if a change is held up for over a second between the two. Another client, or a feed before the call has returned, then gets the ended query's own results past that tick. If the client's own listener has had a later tick, that one is returned, and feeds on the old cluster lack it.
A feed on the old cluster likewise has a new query's results before the first tick that was returned. Real clusters show it when their machine is overloaded.

No answer can be right for everyone. Say that the old cluster has ended the query with tick t, and the new one fixes t + 1 before the end reaches it. A subscriber of the new one may have had t + 1 already, and one of the old may
have been told that t was the last. To return t is wrong for the first, and t + 1 for the second. Naming a tick further ahead only takes a longer stall, and the new cluster cannot wait for an end of which it has not heard.

**Fix that failed.** Returning the later tick if the client's own feed had had it. Under load, a subscription to the query that was still on the old cluster then lacked its last ticks.

**Cost.** In a move a change takes effect one tick later.

**Test.** `MovingQueriesTest.bothClustersMakeAChangeAtOneTickThoughItReachesThemInTwo`, `aListenerGetsNoTickAfterTheLastThatItsEndReturned` and `aFeedGetsNoResultAfterTheLastTickThatAnEndReturned`. `aFeedGetsNoResultAfterTheLastTickThatAnotherBackendsEndReturned` is expected to fail.
