# An admitted fleet on one point exhausted the heap

Status: fixed in part.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** Three quarters of the admitted vehicles began to report one point. 54 ticks later a server with 600 MB and eight threads died of `OutOfMemoryError`.

**Cause.** Once the key holds only that point, every path is a sleeper of every rider, and their different tails keep them from being hidden as a crowd. Each thread collected and listed the sleepers of 32 riders before any was charged.

**Fix.** A batch takes no more riders once it has 32,768 sleepers, and the rest are searched and charged one by one. A turn has no batch any more.
With 40,000 paths and a window of 20, what a thread keeps fell from 557 to 165 bytes a path.

**What is left.** Those 165 bytes are not charged, so enough threads can still exhaust a nearly full heap. We had guessed under 100. Charging them would cost every cluster much of its room; the next thing to try is to let only a few threads hold large arrays at once.

**Cost.** Riders with over 1,000 sleepers each are searched in smaller batches. That was timed only [with the other fixes](cost-of-the-fixes-of-0.6.0.md).

**Tests.** `LeapingFleetTest.aFleetThatGathersOnOnePointIsNotListedForAWholeBatchOfRiders`. `sixteenThreadsTakeNoMoreForSuchAFleetThanItIsChargedFor` is expected to fail.
