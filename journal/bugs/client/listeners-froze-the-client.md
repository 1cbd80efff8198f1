# On Java 21, listeners that called the client froze it, and one that threw got the same tick for ever

Status: fixed.

Found by an independent check, by a model that wrote none of the product. As many listeners as cores called `endQuery` in one tick, and no position was sent again. A listener that threw an `Error` or a checked exception was called 228 times.

**Cause.** The listener ran inside the subscription's monitor, which pins a virtual thread's carrier before Java 24. The tick was advanced only when it returned, and its `IOException` was taken for the server's.

**Fix.** It runs outside the monitor, after the tick is advanced, and is never interrupted by a step of a move. Whatever it throws ends the subscription. Before Java 24 requests use platform threads, so they go on even if listeners block in monitors of their own.

**Test.** `NeverHangsTest.moreListenersThanCoresMayCallTheClientEvenInsideTheirOwnMonitors` on Java 21, `whateverAListenerThrowsEndsItsSubscription`, and `MovingQueriesTest.aListenerMayChangeTheTokenAndFinishTheMove`.
