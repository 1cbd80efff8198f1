# Just after a switch, a path lacks its newest positions

Status: fixed.

**Found by** a model that wrote none of the product, in [the check of 0.7.0](../../runs/check-of-0.7.0.md).

**How it shows.** Around a planned switch at tick T, `GET /v1/vehicles/ID/path` at the new cluster answered 200 without positions of T − 2 or T − 1 that the old cluster has acknowledged.
With a close delay of 1.2 s, that happened 0.3 s before T began and 0.6 s after. A read 2.5 s after was whole. Nothing is lost, and results wait for those ticks.

**Cause.** The new cluster answers for paths as soon as it owns the queries, and reads them from its own log. It copies a tick only once the old cluster has sealed it.

**Fix.** `PathRoute` answers 503 until the last tick has been copied. The live map gets no path for those seconds.

**Test.** `OwnershipApiTest.aSuccessorGivesNoPathBeforeItHasTheOldClustersLastTick`
