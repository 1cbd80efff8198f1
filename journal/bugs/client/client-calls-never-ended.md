# Calls of the Java client could wait for ever

Status: fixed.

Found by an independent check, by a model that wrote none of the product. It took a token with a line break, a path with a space, a reply that stalled in its body, or a call that was under way at `close`, `finishMove` or `abandonMove`. Other such calls failed though they had taken effect.

**Cause.** A call waited for a reply with no limit, and an attempt that threw gave none. The JDK's timeout ends at the headers.

**Fix.** Every attempt gives a reply, every wait ends by `giveUpAfter`, and a body has a timer. A token is stripped and checked when it is given. A call whose cluster is left goes on with the other. An exception says whether the call may have taken effect. Callers' callbacks run on threads of their own, and not on the JDK's one timer.

`sendAsync` with a deadline would have been shorter, but its futures end on the common pool, which an application can fill.

**Test.** `NeverHangsTest`, and `MovingQueriesTest.aCallThatWaitsForTheClusterThatIsLeftSucceedsOnTheOther`.
