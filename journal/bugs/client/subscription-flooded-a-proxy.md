# A subscription lengthened a proxy's queue while it waited in it

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** By reading, and then against a server that never answers: each subscription asked again every 400 ms. Some 400 that wait would outrun the 1,000 streams a second that the manual's nginx lets through.

**Cause.** A request that a proxy has queued looks like a silent server.

**Fix.** With one address, the fourth silent connection in a row and those after it get ever longer, up to 6.4 s. The first stays open, as before.

**Cost.** Behind one address, a stream may resume up to 6 s later after a long cut.

**Test.** `SubscriptionTest.aProxyThatQueuesStreamsIsAskedEverMoreSeldom`
