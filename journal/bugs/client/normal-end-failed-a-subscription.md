# With no time for repeats, a query's end failed its subscription

Status: fixed.

Found by an independent check by a model that wrote none of the product. Under `withGiveUpAfter(ZERO)`, `done()` failed with "it ended the stream".

**Cause.** Only a second request tells an end from a fault, and none was allowed.

**Fix.** A stream that has worked has at least a second, and one keep-alive period, to resume.

**Cost.** Such a client reports a real outage that much later.

**Test.** `SubscriptionTest.aQuerysEndIsNoFailureEvenWithNoTimeForRepeats`.
