# A working archive paged as stopped after a restore with longer ticks

Status: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** `tailwatch_archive_silent_seconds` rose for ever while every tick was written. Every case that was asked for by clock times got 400, unless it named a history.

**Cause.** The archive kept one newest tick for all histories, and longer ticks have lower numbers. It also needed all histories to have one length to turn a time into a tick.

**Fix.** Each history has its own newest tick, and any advance ends the silence. A time is read in the ticks of the history that had begun by then. A question that spans the change is refused, with its time.

**Tests.** `ArchiveClockTest.ticksOfAHistoryWithLowerNumbersEndItsSilence` and `aTimeIsReadInTheTicksOfTheHistoryThatServedIt`.
