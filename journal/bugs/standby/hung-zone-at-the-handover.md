# A zone that hung at a handover cost two windows

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** With one zone of three paused just before T, the successor gave up T − 1.

**Cause.** A shard's stream waited 5 s for each silent server in turn, and the successor waited 5 s in all.

**Fix.** When a tick is 300 ms overdue, the stream asks its server for a sign of life, and moves if none comes within 1 s. The successor [waits for the tick](successor-lacks-earlier-ticks.md).

**Turned down.** Opening the stream on other servers whenever it is late would multiply the load on a cluster that is only slow.

**Cost.** A request every 300 ms for each overdue shard.

**Test.** `HttpClusterTest.aStreamFailsOnceItsServerHangs`.
