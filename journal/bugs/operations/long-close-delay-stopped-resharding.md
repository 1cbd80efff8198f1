# With a close delay of a minute or more, every resharding was abandoned

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** "The new ones do not keep up", 60 s after the copy began, though its first tick had not closed.

**Cause.** `Resharder` counted the wait for a tick's close as a stall, and measured the copy's length in fixed ticks, which run ahead of the closed ones.

**Fix.** Both limits count from the close.

**Cost.** None.

**Test.** `ReshardingTest.soDoesOneWhoseTicksCloseOverAMinuteAfterTheyEnd`.
