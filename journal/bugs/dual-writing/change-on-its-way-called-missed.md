# `moveSubscriptions` called a change missed that was on its way

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md). Until then: fixed.

Found by reading, and then shown on real clusters with a query that reached the new one 700 ms after the old. The call refused, and advised running `tailwatch move` again.

**Cause.** It allowed for such changes by looking three more times, with no pause. On small clusters that takes a few milliseconds.

**Fix.** It goes on looking for 3 s, which outlasts an election.

**Cost.** A true refusal takes 3 s longer.

**Test.** `MovingQueriesTest.aFeedMovesOnceAChangeThatIsOnItsWayHasArrived`.
