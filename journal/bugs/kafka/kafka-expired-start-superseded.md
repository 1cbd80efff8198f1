# An expired start superseded a ride's valid records

Status: fixed, before any release.

Found by an independent check by a model that wrote none of the product, in the fix for [records that are dated far back](kafka-record-an-hour-back.md).

**How it showed.** A start that was dated 26 hours back came in one batch after an end, or a start, with no `time`. That end or start was lost, and its offset committed.

**Cause.** A start was ranked first, and found to have expired only once it had superseded the others.

**Fix.** It is refused before it gets a mark.

**Cost.** Reading an old topic gives a dead letter for each expired start, also for one whose end follows at once.

**Test.** `RidesIntakeTest.anExpiredStartSupersedesNothing`.
