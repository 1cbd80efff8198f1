# While a shard is away, a busy cluster keeps ticks for the archive but forgets their queries

> **Gone.** The archive reads the queries without waiting for any shard. See [archive-by-shard](../../archive-by-shard.md).

Status: obsolete. See [archive-by-shard](../../archive-by-shard.md). Until then: open. No fix has been tried.

**Found by** an independent check by a model that wrote none of the product, in two runs of two.

**How it showed.** 10,500 queries had an `until_tick`, and one shard was away for 330 ticks. The archive got every tick, but said that it had missed queries, and `incident` refused the rides that ended early in the fault. With 100 queries nothing was missed.

**Cause,** by reading. A busy cluster keeps an ended query for 241 ticks, which leaves out the 375 that [shards now hold back](archive-lost-ticks-while-a-shard-was-away.md). The archive reads no queries while it waits for a tick.

**Leads.** Keep ended queries as long, which takes room from standing ones. Or let the archive read queries while it waits.

**Test.** `SteeringTest.endedQueriesAreKeptAsLongAsTheTicksThatAnAbsentShardHoldsBack` is expected to fail. It shows the cause, and would need replacing under the second lead.
