# The client spent the last tick on the successor

Status: fixed.

Found by an independent check. In one of 25 calm switches on a starved machine, the Java client's batch for T − 1 was `late`.

**The record.** It was sent 315 ms before the old cluster's close, and that cluster accepted another sender's batch 300 ms later. The answer came at the successor's close, 2.8 s after the owner's.

**Wrong guess.** That the successor says `late` while the owner would still accept. It refuses a predecessor's tick with 503 until T − 1 is copied, which follows the owner's seal. So the outcome was true, and the time was wasted by the client. The record does not have its single attempts.

**Cause.** The client kept one guess of each cluster's ticks. A successor takes queries and serves past streams during T − 1, and each such success sent positions there too. After a refusal the client paused, and might choose the same cluster again.

**Fix.** Positions have a guess of their own, and a refused request goes to another cluster at once.

## Two owners

A client must tell which of [two owners](../standby/two-owners-after-force.md) is the later. When a reply has a new `Tailwatch-Tenure`, or a cluster takes what it had refused, the client reads its status. After a takeover by force it shuns every other server until that shows the same or a later tenure.

| Instead of | Why not |
| --- | --- |
| Preferring whichever began to accept last | One refusal from a server with an old view would send the client back for good. |
| No header | A client that starts after the takeover is refused by neither cluster. |

**What is left.** Requests until the status is read, and a client that stays with the old site throughout or sits behind a load balancer. A phone's token cannot read the status.

**Tests.** `SwitchTest`.
