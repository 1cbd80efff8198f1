# A cancelled batch was still repeated

Status: fixed.

Found by an independent check by a model that wrote none of the product. 100 cancelled batches were saved by a server that returned 20 s after the cancel.

**Cause.** A request was repeated whole while any of its batches was wanted. `send(PositionBatch)` ignored a cancel altogether.

**Fix.** A cancel ends that batch and frees its room at once. Each attempt is made up of the batches that are left.

**Cost.** A batch that is cancelled at once may now never be sent.

**Test.** `OwnFateTest.aCancelledBatchIsLeftOutOfItsNeighboursRepeats`.
