# One clock of expiry

**Problem.** Three things expired by three clocks. Positions went by seals and ended queries by fixed ticks, and both counted an outage as one. Old layouts and generations went by the tick's number.
So an outage [deleted old shards at once](bugs/replication/outage-deleted-old-shards.md), and with no outage an old shard, which seals nothing, [kept its positions too long](bugs/security/old-shards-kept-positions.md).

**The clock is the count of ticks that the control group has fixed.** `Forgetting.ticksAgo` reads it in the control state. A shard learns it from its entries: each carries `TickClock.released`, and `Retention` counts the values that it has seen.

| For a shard that seals no more | Result |
| --- | --- |
| Count the entries that it already wrote, one in eight ticks | A minute's worth would take nine minutes |
| Count each of those as eight | An outage would count as eight too, and the promised minute has only five seconds to spare |
| **An entry in every tick** | It ages exactly as its successor does |

The first draft aged by the wall clock's closed tick, which is what entries carried. That runs on while the control group is lost and saving has stopped, so outcomes would have expired during the very outage that they are kept for. `released` stands still then.

**Old entries must replay as they did.** A log of 0.7.0 may forget a layout at a leap and then found the next one, which the new rule would refuse. A flag in each command was the usual way, but three commands fix ticks.
So the state now names the revision of its rules, which every leader's first entry sets. Any later change of a verdict can use it.

**The manual clock** has no outage, and ages by the published tick. It [waits for a subscriber](bugs/results/names-expired-before-awaited-results.md) whose results are still held.

**Not done.** A cluster that has handed over, or a standby whose owner is gone, fixes no tick and so keeps its last four minutes until it is removed. Those may be the only copy of ticks that the other side still needs.
