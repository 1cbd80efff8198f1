# A restarted replica never got its proof from a distant voter

Status: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** One server of three had round trips of 180 ms, and all was well until another was restarted. That one stayed unready, and offered `accept-loss`. After a restart of all three nothing was saved.

**Cause.** A replica waited 150 ms for each voter's status, dropped any later answer, and asked again with the same limit.

**Fix.** Every call between replicas also gets twice the heartbeats' latest round trip to that server.

**Rejected.** A longer fixed limit: each election that has a silent voter would wait for it.

**Cost.** None on a quick network. Elsewhere a call to a server that has fallen silent ends up to 2 s later.

**Test.** `SlowLinkTest`.
