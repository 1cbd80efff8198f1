# A full queue in the manual's nginx stopped a browser's stream for good

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** By reading: beyond its burst, `limit_req` answers 503, at which an `EventSource` gives up.

**Cause.** Only 502 and 504 were turned into an order to try again.

**Fix.** The configuration has `limit_req_status 502`.

**Cost.** None.

**Test.** `LoadBalancerTest.anEventSourceThatFindsTheQueueFullIsToldToTryAgain`
