# A standby stopped copying when queries ran out and others took their room

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** An equal standby said that its memory was full, with its owner at 55%. It later took over without 3,614 queries.

**Cause.** It counted all that stood at its own fixed tick, and fixed no later one until the copy had succeeded.

**Fix.** It counts as of the file's tick. If changes still do not fit, it asks for all queries, which it counts exactly.

**Cost.** A standby that is too small fetches all queries every 10 s.

**Test.** `StandbyRoomTest.aQueryThatHasRunOutAtTheOwnerLeavesItsRoom` and `SwitchSeedsTest.aStandbyWithoutRoomForTheChangesCountsAllQueriesAfresh`.
