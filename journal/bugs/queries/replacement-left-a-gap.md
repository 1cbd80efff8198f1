# A replacement with a later start ended the running query at once

Status: fixed, before any release.

**Found by.** An independent check by a model that wrote none of the product, in the fix for [a repeated start](../kafka/kafka-repeated-start-gap.md).

**How it showed.** A replacement had `from_tick` 30 ticks ahead, and the rider had no results until then.

**Cause.** The old query always ended at the newest fixed tick.

**Fix.** Such a replacement is 409. Letting the old one run on lost: an id would then have two queries with ticks to come, and an end reaches only the newest.

**Cost.** None.

**Test.** `ReplacementTest.norIsARunningOneByOneThatStartsLater`.
