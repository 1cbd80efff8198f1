# Subscribers that had left over HTTP/1.0 still counted

Status: fixed.

Found by an independent check by a model that wrote none of the product. After 410 brief streams of a booked ride, a server with no subscriber answered every new one with 429.

**Cause.** Vert.x replaces a response's close handler when the request gets its first end handler, and only HTTP/1.0 without tokens added one afterwards.

**Fix.** The stream ends by an end handler too. Streams with `counted=false`, which passed the limit altogether, now take a place.

**Cost.** None.

**Test.** `ManualStreamsTest.aSubscriberThatLeavesOverHttp10HoldsNoPlace` and `streamsThatTheMetersLeaveOutCountTowardsTheLimit`.
