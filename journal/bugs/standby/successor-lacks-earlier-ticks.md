# A successor can lack the ticks before its first

Status: partly fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** When the sites were cut apart at a planned handover, T − 1 was given up and two windows were `incomplete`.

**Cause.** A successor waited 5 s for a silent predecessor, and 15 s for one that answered or for a shard that was away. A sealed tick cannot be filled later.

**Fix.** It waits without limit (`LastTicks`). Once the handover's tick is named, a copier gives a tick up only if the old cluster says that it is gone, or the successor's own shard has been renewed past it.
`status` and `switch` name the ticks and the cause. `switch --force` ends a wait that has lasted 15 s, and the ticks that were copied stay readable.

**Cost.** No results meanwhile, since no tick can be sealed. Open ticks take heap, so positions are taken only for 15 s and two ticks, as many as could be open before.
In a cut of 22 s on real servers nothing was given up and no stream skipped a tick, but the sampled ticks of the wait came `incomplete`. After a wait of over 30 ticks the held ones are sealed together, as after an outage.

**Still open.** A successor has only what it copied and computed. A repeated position from before its copies begin is `expired`. Resumed results before T are `incomplete` with another graph or window, from before the standby was whole, or for ticks that it copied too late to search.
Neither is a loss or a wrong answer, and relaying them from the old cluster has not been tried.

**Test.** `SwitchSeedsTest.aCutBetweenTheSitesAtTheHandoverLosesNoTick` and `LastTicksTest`. `OwnershipApiTest.aPositionFromBeforeTheCopiesStillGetsAFinalAnswer`, `LastTicksTest.oneOfTheTwoTakesPositionsThroughALongCut` and `OldResultsTest.itsSuccessorHasThoseOfTicksThatItDidNotCopyInTime` are expected to fail.
