# A server that lost many packets kept its work

Status: partly fixed.

**Found by** fault runs of an earlier release.

**How it showed.** Ticks were stale for as long as the loss lasted, and `problems` did not name the server.

**Cause.** A server judged its link by the round trips to its quicker neighbours, which lost packets leave short. Each stall ended before the others gave it up for long, and nothing counted the stalls.

**Fix.** A server counts each neighbour's silences of over 250 ms. With about three in ten seconds on over half of its links, and four times what the others tell of, it drains as for a slow link.
A silence does not count if either end has lately stood still or had no core to spare. Otherwise the one sound server of an overloaded cluster would blame itself.

With 15% of its packets dropped each way, one of five real servers was named and drained after 19 s.

**What is left.** Loss goes unnoticed while servers are saturated, or pause for over 120 ms every ten seconds.
A rolling restart or a lost zone [can still cost stale ticks](rolling-restart-costs-ticks.md).

**Tests.** `SickServerTest.aServerThatKeepsLosingPacketsSoonCostsNoMoreTicks` and `noServerIsBlamedWhenAllLosePacketsOrMostKeepStalling`. `alsoIfItKeepsPausingForAMoment` is expected to fail.
