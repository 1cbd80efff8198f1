# A rolling restart or a lost zone costs stale ticks

Status: open.

**Found by** `tailwatch faults --faults rolling-restart`, which allows no stale tick, and by [runs on 40 machines](../../runs/scorecard-of-0.3.0.md). There a rolling restart cost 5.5 ticks' worth and a zone 3.1.

**How it shows.** With five servers on four cores the fault test failed as `TOO_COSTLY` twice, with two ticks and with one. Only the second run was traced. One trail query was `incomplete` for one tick, four ticks after a restarted server had its region again.

**Cause.** That server's code was cold. It used 285 ms of CPU for 113,000 lookups, while another used 28 ms for 237,000, and the four cores were full. The three servers that had restarted before it took 94 to 148 ms for their first busy ticks, where 10 to 20 is usual.
[The warm-up](../../cold-joiners.md) has no trail query, and on the fault test's small map only 80 vehicles and two queries. What remains on 40 machines was not traced.

**Tried: eight trail queries in the warm-up.** Its one run cost eight ticks and took 210 s, against 162 s, so it was not kept. Most of those ticks came with the first stop, while the servers were still cold from the start.
In the others all regions were slow at once, so a busy host may have had a part. A smaller first region for a restarted server was not tried, nor was anything for a lost zone.

**On pinned servers.** With the city on five servers of 4 cores in one team, [three restarts in turn](../../runs/bad-hours.md) cost nothing. With a quarter of it on servers of one core, each cost 0.03 to 0.05 of a tick.
That loss came with the stop, and not the return: the region moves within three ticks, in which the cluster's CPU time doubled. Giving a region up in several steps was not tried.

**With teams** a restart [moves no region](../../covered-teams.md), and a cold server is covered until it keeps up. Nothing has changed for one team, though two restarts there cost nothing in [one small run](../../runs/bad-hours.md#with-covered-teams).

**Tests.** `SickServerTest.aRestartCostsNoTickThoughItsCodeIsColdWhenItGetsARegion` and `aLostZoneCostsABusyClusterTwoTicksAtMost`, both expected to fail. The simulation has no compiler, so the first makes matching 20 times dearer for two seconds. Without that, three seeds lost no tick.
