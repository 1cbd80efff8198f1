# Old batches crowded new ones out of the Java client

Status: fixed.

Found by an independent check by a model that wrote none of the product. With one position a call, the client refused nearly all new positions for a minute after five servers had recovered from the loss of two.

**Cause.** A batch kept its room and its receipt until all that shared its request were settled. The limit on old requests counted their positions, but not what their batches weigh.

**Fix.** Each batch is a `Delivery` with its own room, receipt and time limit, and a `Bundle` lasts one attempt. The `Backlog` groups old batches anew by tick. When the room is full, the oldest ticks are given up for the new batch.

**Tried first.** Old batches kept two thirds of the room, counted by their full weight. On busy cores the client still refused 111,652 of 2,000,000 new positions, since requests that were under way filled the last third. A lost generation's batches
also held the old share for minutes, so no later batch could be repeated. The share is gone.

**Cost.** A timer for each batch, which now weighs as 24 positions, not 16. The time was not measured.

**Test.** `OwnFateTest.aSettledBatchDoesNotWaitForItsNeighbour`, `oldBatchesAreRegroupedAndEachKeepsItsOwnDoubt`, and `SendingTest.smallOldBatchesGiveWayToThePresent`.
