# A search that needs many ticks never finishes

Status: open.

**Found by** reading the code. It is the price of [breaking searches off](one-trail-query-staled-the-rest.md), and was shown only in the engine.

**How it shows.** A trail query among very many jumping phones is `incomplete` for as long as they jump. No answer is wrong.

**Cause.** A search that was broken off forgot what it had, so one that needed more than a tick never finished. A trail search now reads its candidates 1,024 at a time, keeps those that it has read, and goes on in the next tick.
That lasts while its key serves: at most 13 ticks of a window of 60. Each new key starts it again, so one that needs n ticks is `incomplete` for about n - 1 after each. Prediction and the forest still forget.

**Why the rest is not fixed.** A candidate that was dropped is known to be out only while the key is in the window, so nothing carries over to the next key. In the forest, every tick changes the bounds that ruled paths out.

**Tests.** `TrailSearchTest.aSearchThatNeedsTheTimeOfTwoTicksFinishesWithinTen` passes. `oneThatNeedsLongerThanAKeyServesFinishesToo` is expected to fail.
It first gave a search of 20 ticks only 12, so no fix could have made it pass. With more, its rider stood still and the search became cheap. Now the rider keeps jumping, and the search has 40.
