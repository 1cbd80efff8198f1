# In a move, listeners got a tick after the last one that `endQuery` returned

Status: open.

Found by an independent check, by a model that wrote none of the product. It took a change at the turn of a second. Going back, they lost their last tick instead.

**Cause.** A change reaches the two clusters one after the other, and each made it at its own current tick.

**Fix.** The client names one tick for both, a tick ahead, with `after_tick`. That leaves a whole tick for the second. If they still differ, `endQuery` returns the earlier last tick, and its own client's subscription to the query stops there. A feed that goes back is told of a query that started there a tick sooner.

**What is left.** The ticks differ if the old cluster is of a release before 0.4.0, which has no `after_tick`, or if a change is held up for over a second between the two. A feed, or another client, then gets the ended query's own results past that tick. A tick that is fixed cannot be taken back, and the later last tick would make subscribers of the other cluster skip one.

**Cost.** In a move a change takes effect one tick later.

**Test.** `MovingQueriesTest.bothClustersMakeAChangeAtOneTickThoughItReachesThemInTwo` and `aListenerGetsNoTickAfterTheLastThatItsEndReturned`. `aFeedGetsNoResultAfterTheLastTickThatAnEndReturned` is expected to fail.
