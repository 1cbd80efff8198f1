# A search that needs more than a tick never finishes

Status: open.

**Found by** reading the code. It is the price of [breaking searches off](one-trail-query-staled-the-rest.md), and was shown only in the engine.

**How it shows.** A trail query among tens of thousands of leaping phones is `incomplete` for as long as they leap. No answer is wrong.

**Cause.** A search that is broken off forgets what it had, and starts again in the next tick. Prediction and the forest do the same.

**Why it is not fixed.** Letting it run on is the older bug, in which all of a region's riders lose results. Going on in the next tick needs a search that survives a change of every path under it. That was not built.

**Test.** `TrailSearchTest.aSearchThatNeedsTheTimeOfTwoTicksFinishesWithinTen`, expected to fail.
