# Bugs: failover

Network cuts, slow servers and rolling restarts. [The list of areas](../README.md) explains each status.

| Entry | What went wrong | Status |
| --- | --- | --- |
| [samples-differ-after-a-restart-of-all](samples-differ-after-a-restart-of-all.md) | After a restart of all at full size, some exact results differ from the oracle | open |
| [rolling-restart-costs-ticks](rolling-restart-costs-ticks.md) | A rolling restart or a lost zone costs stale ticks | open |
| [map-drawn-without-the-lost-paths](map-drawn-without-the-lost-paths.md) | The first move after a loss took the lost ranges for empty | fixed |
| [slowest-server-keeps-its-region](slowest-server-keeps-its-region.md) | The slowest server keeps its region while two others drain | fixed |
| [lossy-server-keeps-its-work](lossy-server-keeps-its-work.md) | A server that lost many packets kept its work | fixed |
| [blocked-dialler-stayed-ready](blocked-dialler-stayed-ready.md) | A firewall stopped one server's connections to another, and nobody stood aside | fixed |
| [cuts-that-standing-aside-does-not-mend](cuts-that-standing-aside-does-not-mend.md) | Two kinds of partial cut stopped results, although a working majority could be chosen | fixed |
| [hung-disk-trusted-with-results](hung-disk-trusted-with-results.md) | A server whose disk hung was still trusted with copies of results | fixed |
| [network-assumptions](network-assumptions.md) | Three things were wrongly assumed of Vert.x and Netty | fixed |
| [one-bad-host-puts-others-aside](one-bad-host-puts-others-aside.md) | One host's failing links put three good servers aside | fixed |
| [partly-cut-server-keeps-its-lease](partly-cut-server-keeps-its-lease.md) | A server that kept only its neighbours accepted work for over 3 s | fixed |
| [rejecting-cut-was-not-bridged](rejecting-cut-was-not-bridged.md) | A partial cut that turned connections away left a shard leaderless | fixed |
| [rolling-restart-piles-up](rolling-restart-piles-up.md) | A rolling restart by the manual piled the whole city on the last server | fixed |
| [slow-link-keeps-its-region](slow-link-keeps-its-region.md) | A server with a very slow link kept its region for a few ticks | fixed |
| [stream-held-up-in-seed-90209](stream-held-up-in-seed-90209.md) | One server's slow start excused the control leader's slow disk | fixed |
| [two-seeds-blamed-the-system](two-seeds-blamed-the-system.md) | Two seeds failed through faults of the simulation | fixed |
| [two-zones-cut-apart](two-zones-cut-apart.md) | A broken link between two zones made every result stale until it was mended | fixed |
| [unstarted-servers-left-no-twin](unstarted-servers-left-no-twin.md) | With added servers not yet started, one crash made every result incomplete | fixed |
