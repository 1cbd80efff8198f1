# The map showed a partial count as the whole

Status: fixed.

Found by an independent check by a model that wrote none of the product. A follower of ten minutes read "64 s", level with strangers. After an absence in which the rider fell silent it read "1 s, 0.0 km". After Back, the rider's jump was added to a count that had just begun.

**Cause.** Each watch counted afresh from the servers' last minute, unmarked, and skipped the ticks between that and its stream.

**Fix.** The rider's record keeps the count, and the page fetches the ticks in between. Any figure that an uncounted tick or a gap in the path may have shortened has `≥`.

**Cost.** One more request when a trail query is opened. Servers keep a minute of results, so a first visit still cannot know more.

**Test.** `MapTrailBrowserTest.aCountThatBeganInMidRideIsALeastValue`, `aReloadKeepsTheCountWholeAndLateResultsMakeItALeastValue` and `aFollowerKeepsItsCountThoughTheRiderFellSilentWhileThePageWasAway`.
