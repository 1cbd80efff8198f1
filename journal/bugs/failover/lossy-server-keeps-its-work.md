# A server that lost many packets kept its work

Status: fixed.

**Found by** fault runs of an earlier release.

**How it showed.** Ticks were stale for as long as the loss lasted, and `problems` did not name the server.

**Cause.** A server judged its link by the round trips to its quicker neighbours, which lost packets leave short. Each stall ended before the others gave it up for long, and nothing counted the stalls.

**Fix.** A server counts each neighbour's silences of over 250 ms. With about three in ten seconds on over half of its links, and four times what the others tell of, it drains as for a slow link.
A silence does not count if either end stood still during it. Otherwise the one sound server of a stalling cluster would blame itself.
The first fix forgot all silences if either end had stood still, or had no core to spare, within ten seconds. So loss went unnoticed on busy servers. Each server now tells how many of its timer's steps came late, and a silence is judged 300 ms after its end.

With 15% of its packets dropped each way, one of five real servers was named and drained after 19 s.

That run had the first fix. The second has run only in the simulation, and not on saturated real servers.

**Tests.** `SickServerTest.aServerThatKeepsLosingPacketsSoonCostsNoMoreTicks` and `noServerIsBlamedWhenAllLosePacketsOrMostKeepStalling`. `alsoIfItKeepsPausingForAMoment` fails with the first fix.
