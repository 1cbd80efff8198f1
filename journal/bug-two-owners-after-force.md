# Two owners after a takeover by force

Found by an independent check. A site lost its power, its standby took over with `--force`, and the site came back. Its servers started by themselves, and both clusters owned every tick with no problem shown.
Clients that had both addresses spread their positions, and 236 `exact` results lacked acknowledged ones.

**Cause.** The manual's "never start them again" was the only fence.

**Fix.** The successor's control leader tells the old cluster four times a second, until that has committed `Yield`. The old one is then handed over from the successor's first tick, and can never follow, since its log has ticks that the other lacks.

| Instead of | Why not |
| --- | --- |
| A limit and a confirmation, as in a switch | It needs no new entry, but leaves two owners for 32 ticks. |
| Ending the old servers' processes | Each restart would serve again until it was told. |
| Asking only a cluster that describes itself as the owner | A server that is starting shows an old role. |

**What is left.** In the check, a returning site accepted 5 or 6 positions, and once a query, before it was told. A site that clients reach and the successor does not goes on. Only a third party could prevent that, so the manual has its addresses taken away first.

A Java client that sees the takeover [shuns the old site](bug-last-tick-sent-to-the-successor.md).

**Tests.** `SwitchCommandTest`, `SuccessionTest`, and the seeds of `SwitchSeedsTest` that lose a site.
