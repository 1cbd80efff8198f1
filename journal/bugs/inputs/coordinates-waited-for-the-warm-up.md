# A ready server with one thread refused timely coordinates as late

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** For ten ticks after `/readyz` was 200, positions with `lat` and `lon` were held until their tick had closed.

**Cause.** The warm-up was one long task in the background pool, and the index for snapping queued behind it. So did listings, exports and checkpoints.

**Fix.** The warm-up has its own thread, and `/readyz` waits for the index.

**Cost.** None.

**Test.** `WarmUpTest.otherWorkDoesNotQueueBehindItOnOneCore`.
