# With one wrong clock, a pause of one server while the other restarted stopped both

Status: fixed.

Found by an independent check, by a model that wrote none of the product. Of two servers, one had a clock 2 s ahead and followed the cluster's time. While it was down, the other stood still for 2 s.
Afterwards neither had a majority. No data was lost. It came with [the fix for leaping clocks](clock-leap-fixed-queries-ahead.md), and also held for two of three.

**Cause.** The survivor's time left out the gap until it was confirmed. The two wall clocks disagreed, so only the peer's time could confirm it. The peer had none, and may not learn one that has a gap. Each waited for the other.

**Fix.** Whenever the time is confirmed, a server notes how each peer's wall clock stands to its own clocks and to the time, and keeps that across the peer's restart.
If all stand as they did, within 250 ms and with the round trips' uncertainty counted against them, the gap was a pause. A leap shows as a difference of its own size. The note only confirms a time, and never sets one.

**A fix that failed.** Comparing the peer's wall clock with the monotonic clock alone. It believed a leap of the monotonic clock when the peer's wall clock had stepped by as much, although the server's own wall clock showed it.

**Not covered.** If a wall clock also steps to a wrong time while the peer is down, or the peer was not heard in this run before the pause, both still wait for the third server or for the clock to be set.
If both of the survivor's clocks and the peer's wall clock leap by the same amount, that is taken for a pause. Nothing tells the two apart, and those are a majority's clocks.

**Cost.** None in messages or formats.

**Tests.** `WrongClockTest.aPauseWhileAnotherRestartsCostsOnlyTimeThoughOneOfTheirClocksIsWrong`, and `butALeapInItsPlaceIsNotBelieved` for what must not change.
