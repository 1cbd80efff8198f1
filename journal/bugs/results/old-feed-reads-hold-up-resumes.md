# Streams that read a large feed from long ago kept a rider's resume stale

Status: fixed.

Found by an independent check by a model that wrote none of the product. Twelve streams read days of empty events from a feed of 50,000 queries. A rider that resumed ten ticks back stayed up to 22 s late.

**Cause.** A batch was bounded by the results that it found. An empty tick has none, but finding that out scans the feed, so one job took 512 scans and the rider's waited behind eight such.

**Fix.** A batch stops taking ticks after 5 ms.

**Cost.** Such streams get their empty events in smaller writes.

**Test.** `LargeEventsTest.emptyTicksThatAreSlowToLookUpAreTakenAFewAtATime`.
