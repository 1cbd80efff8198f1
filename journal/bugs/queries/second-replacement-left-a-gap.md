# A second replacement within one tick left a ride without results

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** A running query was replaced, and in the same tick replaced again with a `from_tick` 30 ticks ahead. That got 200, and the ride had no query for 29 ticks.

**Cause.** [The check](replacement-left-a-gap.md) took the first replacement for a booking, since it had not begun.

**Fix.** A query counts as running if it begins by the next tick, and its id has the current one.

**Cost.** A query that follows an end within one tick cannot be put off in that tick either.

**Test.** `ReplacementTest.norIsOneThatHasJustReplacedIt`
