# Force loses what was not copied

Status: obsolete. See [no-force](../../no-force.md). Until then: open.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** Positions and changes of queries that the old site had acknowledged were missing after `switch --force`. In a cut that is all of its lease.

**Cause.** An owner acknowledges before its standby has a copy.

**Fix for queries.** While a standby may be forced, the owner holds the reply to a change until that standby has committed it (`Receipts`). So it does for a repeat, and for a 404, 409 or 412, from which a client could conclude that an earlier attempt worked.
The standby asks for changes every 100 ms, and names what it has in a grant. `--allow-force` returns once it has all earlier changes.

**Cost.** A change waits for the next copy. With no copy in 2.5 s its outcome is unknown, and `status` says why. So a dead standby ends acknowledged changes at once, and not after 30 ticks.
Each poll is an entry in the owner's control log and two in the standby's. A read can still show a change that is not yet acknowledged.

**The attempt for positions, which failed.** The grant also named the newest copied tick, and the reply to a batch waited for that. A standby reads only sealed ticks, so every reply came after its tick had closed.

One calm run of 20 ticks a column. Three servers, a standby of one, a broker and a Connect worker shared four cores, with ticks of 1 s and a close delay of 500 ms.

| Sender | Only changes wait | Positions wait too |
| --- | --- | --- |
| Java client, 2,000 positions a tick | None lost; median reply 119 ms | None lost; median reply 1,157 ms |
| Kafka sinks, 2,000 positions and 10 rides a tick | No dead letter, all rides started | The same |
| One plain request at a time, one a tick | None of 20 lost | None of 20 lost |
| The same, four a tick | None of 80 lost | **61 of 80 `late`** |
| Adding a query with the Java client | Median 131 ms, at most 814 ms | Median 149 ms, at most 1,052 ms |

A sender that waits for each reply gets one request into each tick, and loses the rest every day. That is worse than the bug, so the wait was not kept.
Not built: sending each batch to the standby before its seal. The standby would then hold positions that the owner's log may yet drop, so its log would need a way to take them back.

**Test.** `EnlistedStandbyTest` and `ThreeClusterSeedsTest`. `SwitchSeedsTest.forceLosesNothingThatWasAcknowledged` is about positions, and is expected to fail.

**A bug that the fix caused.** While the standby was paused, every change held a request for 2.5 s. Those took all of a Java client's connections, and its positions came late.
Once a server has waited in vain, it now answers at once until the standby has caught up. Changes and positions still share connections during the first 2.5 s.

**How it ended.** `--force` is refused, and no tick passes to a standby that lacks its positions.
