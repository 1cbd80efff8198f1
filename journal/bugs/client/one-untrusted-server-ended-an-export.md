# One server with an untrusted certificate failed exports

Status: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** Positions and subscriptions went on through the other two servers. An export failed whenever it was that server's turn.

**Cause.** [The earlier fix](one-untrusted-server-ended-client-calls.md) missed `PositionExport`, which opens its own connections.

**Fix.** It has the router judge its replies, as requests and subscriptions do. Nothing else in the client chooses among servers.

**Cost.** None.

**Test.** `SecurityTest.theClientGoesOnFromOneServerThatItDoesNotTrust`.
