# A server that loses many packets keeps its work

Status: open.

**Found by** fault runs of an earlier release.

**How it shows.** Ticks are stale for as long as the loss lasts, and `problems` does not name the server. A rolling restart, a lost zone or a very slow link can also cost more than three stale ticks; [performance](../docs/performance.md#what-faults-cost) has the figures.

**Cause,** by reading. A server judges its link by the round trips to its quicker neighbours, which lost packets leave short. Each stall ends before the others give it up for long, and nothing counts the stalls.

**Not tried.** A server could count how often it loses its majority, and drain itself as for a slow link. Under overload all servers do so together, and none may then give up its work.

**Test.** `SickServerTest.aServerThatKeepsLosingPacketsSoonCostsNoMoreTicks`, expected to fail. The other costs depend on speed, which no test asserts.
