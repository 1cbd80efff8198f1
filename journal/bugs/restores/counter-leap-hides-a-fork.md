# A counter's leap hid a lone founder's fork

Status: obsolete. See [no-choice-between-histories](../../no-choice-between-histories.md).

The mechanism that this describes is gone: see [no choice between histories](../../no-choice-between-histories.md).

Found by an independent check, by a model that wrote none of the product. Within 17 minutes of growing, a founder had its disk replaced, and was then rolled back and served alone. The cluster asked for `accept-loss`, and the fork then won.

**Cause.** `DiskCheck.hasForked` compares a time with a counter, which a replaced disk had raised by a million.

**Fix.** The counter now leaps to the time, which came with [the fix for restored disks](restore-condemned-good-disks.md). The case then held in one run on real servers.

**Test.** `FoundedOnceTest.aFounderWhoseDiskWasOnceReplacedStillFindsItsFork`, which fails with the leap of a million.
