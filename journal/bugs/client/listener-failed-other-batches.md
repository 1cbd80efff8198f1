# One caller's listener failed other callers' batches

Status: fixed.

Found by an independent check by a model that wrote none of the product. During a pause of two servers, one listener in a hundred threw, and up to 2,342 of 7,920 batches without a listener got its exception.

**Cause.** The listeners of a shared request were called unguarded, and the request's failure went to all of its batches.

**Fix.** Each batch calls its own listener, and fails alone.

**Cost.** None.

**Test.** `OwnFateTest.aListenerThatThrowsFailsOnlyItsOwnBatch`.
