# Two owners after a takeover by force

Status: obsolete. See [no-force](../../no-force.md).

[A lease](second-owner-after-a-cut.md) has since replaced all the fixes below.

Found by an independent check. A site lost its power, its standby took over with `--force`, and the site came back. Its servers started by themselves, and both clusters owned every tick with no problem shown.
Clients that had both addresses spread their positions, and 236 `exact` results lacked acknowledged ones.

**Cause.** The manual's "never start them again" was the only fence.

**Fix.** The successor's control leader tells the old cluster four times a second, until that has committed `Yield`. The old one is then handed over from the successor's first tick, and can never follow, since its log has ticks that the other lacks.

| Instead of | Why not |
| --- | --- |
| A limit and a confirmation, as in a switch | It needs no new entry, but leaves two owners for 32 ticks. |
| Ending the old servers' processes | Each restart would serve again until it was told. |
| Asking only a cluster that describes itself as the owner | A server that is starting shows an old role. |

That left two gaps. In the check, a returning site accepted 5 or 6 positions, and once a query, before it was told. And a site that clients reach and the successor does not went on for good.

## Asking first

A standby makes itself known to its cluster every 30 s, and each server keeps that in `DATA/standbys`. A server with a majority asks its standbys once a second whether they have taken over, and commits `Yield` itself.
After a start, or 10 s without having asked, it serves nobody until they have answered or 4 s have passed. `switch` also tells the old site itself, since the operator's machine may reach both.

| Option | Verdict |
| --- | --- |
| Serve only while the standby renews a lease | It closes the gap, but a standby's death would stop its cluster. |
| Wait for the standby without limit, only after a restart | A power cut would then need an operator whenever the standby is away. |
| Call results `incomplete` while the standby is silent | Riders lose the same, and the successor's results would still lack positions. |
| Wait a few seconds at every start, to be told | Clusters without a standby pay too, and a site at new addresses is never told. |
| A witness at a third site | It closes the gap, but it is one more thing to run, so it cannot be the default. |
| **Ask, and take silence for death** | Built. A dead standby costs a restart 4 s at most, and is forgotten after an hour. |

Only the last was built. The list is in each server's own file and not in the control log, since a server that is starting has an old view of that.

## A server without the list

The next check found the gap again when one server returned with an empty disk. It knew of no standby, so it forwarded positions to shard leaders that refused only in their own gateways. It accepted 22, and 76 of the successor's results lacked one.

The list travels with the heartbeats, in place of a message of its own. A request reads them directly, so a server that has a majority knows all that the majority knows.
A server is *settled* once it has been ready and has asked every standby. Until then each standby that it hears of makes it refuse, since its first majority may have known of none. Afterwards none does.
A position or change that is under way when a standby comes to light gets an unknown outcome, as it may have waited for the very server that knew.
A read or a denial gets 503. The first fix forgot those, and a deletion that had waited got 404 for a query of the successor.

| Instead of | Why not |
| --- | --- |
| Each server announces its doubt, and all refuse while one doubts | With a dead standby, each restart would stop the whole cluster for 4 s. |
| A shard leader refuses while it doubts | The leader may be the server without the list. |
| Every server refuses for each standby that is new to it | One old disk that names a dead standby would stop the others. |

The simulation showed nothing at first, since `Yield` was committed before any shard had a leader. It needed a successor that takes 2 s to answer.
It then found another bug: a site that had yielded, but had fixed later ticks while it asked, gave them to a resumed stream in one batch with its own. The dispatcher stops at the cluster's last tick.

## A majority that never heard

A standby could copy, and so be forced, before its word had reached any disk. And a cluster that had handed over could be forced back without ever having spoken.

Each server announces which standbys are on its disk. A standby copies nothing until most servers have it there, and a successor confirms no limit until most of its own have the predecessor.
Every serving server hears a majority, so it hears one of those. An entry is not forgotten while that cluster answers and owns no ticks.
The majority is of all servers, not of the control group's voters, since a server saves on a lease without hearing any voter. A control entry would have needed a new format.

The change moved the seeds' timing, and so showed an older bug. A server without the list, beside one with an empty disk, was ready for five seconds with no control group, and so settled.
When the third returned, it served for the 2 s of its question, and six results were wrong. A server now settles only once the last closed tick is fixed.

**What is left.** If disks that had the standby are lost or rolled back, a majority may still know nothing of it, and must be told. A site that is cut off from its successor both ways cannot tell that from a dead standby, and goes on. So the manual has its addresses taken away first.
A site that never stopped also serves on for the moment between the end of such a cut and the next question.

A Java client that sees the takeover [shuns the old site](../client/last-tick-sent-to-the-successor.md).

**Tests.** `SwitchCommandTest`, `SuccessionTest`, `OwnershipApiTest`, and the seeds of `SwitchSeedsTest` that lose a site. There, `aSiteThatIsCutOffFromItsSuccessorIsNoSecondOwner` and `aSiteThatHasLostEveryListAndCannotBeToldIsNoSecondOwner` are expected to fail.
