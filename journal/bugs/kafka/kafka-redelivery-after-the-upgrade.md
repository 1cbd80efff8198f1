# After the plugin's upgrade, a redelivery revived one ride and ended another

Status: fixed. [A start in the millisecond of its id's last end](kafka-old-mark-ties-with-an-end.md) was fixed later.

Found by an independent check by a model that wrote none of the product, in the fix for [revived rides](kafka-revived-ride.md).

**How it showed.** A ride had records with and without `time`, in one batch of 0.5.0's sink. The worker was killed before its commit, and the new plugin let the earlier record decide.

**Cause.** 0.5.0 marked only a batch's last record. The earlier one was ranked on top when it came again, and only a record without `time` rose above that.

**Fix.** Any record that 0.5.0 had marked rises above those before it in its partition, unless both state their times.

**Cost.** None.

**Test.** `RideHistoryTest.aBatchOfWhichAnEarlierReleaseMarkedOnlyTheLastEndsAlikeWhenItComesAgain`.

**How it ended.** What was left is [an entry of its own](kafka-old-mark-ties-with-an-end.md), and is fixed.
