# An admitted fleet on one point exhausted the heap

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** Three quarters of the admitted vehicles began to report one point. 54 ticks later a server with 600 MB and eight threads died of `OutOfMemoryError`.

**Cause.** Once the key holds only that point, every path is a sleeper of every rider, and their different tails keep them from being hidden as a crowd. Each thread collected and listed the sleepers of 32 riders before any was charged, and kept those arrays.

**First fix.** A batch takes no more riders once it has 32,768 sleepers. What a thread keeps fell from 557 to 165 bytes a path, where we had guessed under 100. So enough threads could still exhaust a heap.

**Fix.** A region's threads share a 32nd of the heap, the `ScratchRoom`, for prediction, the forest and trails alike. A search that finds no room overdraws, which only one may do at a time, and then drops its arrays.
Charging every thread for every path would have cost each cluster much of its room.

A search of the forest can now be broken off after 10 ms of work, and a prediction after it has compared 32,768 sketches. A step also ends between two riders.

**Cost.** Searches that list most of a nearly full heap's paths run nearly one at a time. In that run, on four cores, the five worst ticks took 3 to 13 s on the manual clock. Everyday load was not timed.

**Tests.** `LeapingFleetTest.sixteenThreadsTakeNoMoreForSuchAFleetThanItIsChargedFor`, `aFleetThatGathersOnOnePointIsNotListedForAWholeBatchOfRiders` and `aLongSearchStopsWhenToldAndTheNextIsExact`.
