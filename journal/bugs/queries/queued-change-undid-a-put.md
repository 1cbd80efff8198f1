# A queue's older start and end undid a confirmed `PUT` that had no time

Status: fixed, before any release.

**Found by.** An independent check by a model that wrote none of the product, in the fix for [an older start](older-start-revived-after-an-end-without-a-time.md).

**How it showed.** A query was added by `PUT`. A lagging queue then brought a start of ten minutes before with the same body, and its end, both with partition and offset. The query was ended.

**Cause.** Any start with a partition took an untimed query over with its own older time. Only the rides sink's upgrade from 0.6.0 needs that.

**Fix.** Only a start with `Sequence.TAKEOVER`, a partition that no queue has, does so. The upgrade sends one for each running ride.

**Cost.** One more change for each ride, once.

**Test.** `OrderedChangesTest.aQueuesOlderStartAndEndLeaveAQueryThatHasNoTime`.
