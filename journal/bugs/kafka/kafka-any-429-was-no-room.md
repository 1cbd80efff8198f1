# A proxy's 429 made Kafka starts dead letters

Status: fixed, before any release. Found by an independent check by a model that wrote none of the product.

**How it showed.** Behind an nginx that allowed 500 requests a second, over 2,200 of 14,000 starts were refused as `full`. The cluster had room for 49,000 more.

**Cause.** [The fix for rides without room](kafka-ride-without-room.md) took every 429 for a lack of room.

**Fix.** Only the cluster's own words for a full memory or query table count as that. Any other 429 is an outage, which the task outwaits.

**Cost.** Behind a proxy that replaces error bodies, 2,000 starts without room stop the reading.

**Test.** `RidesIntakeTest.aProxysRateLimitIsNoLackOfRoom`
