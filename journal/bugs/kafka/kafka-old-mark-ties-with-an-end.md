# After the plugin's upgrade, a redelivery ends a ride that began in the millisecond of its id's last end

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** 0.5.0's sink read a start, an end, and the id's next start 0.3 ms later, in one batch. After the upgrade the sink's offsets were reset. The running ride's query was ended, with no dead letter, in two runs of two. With the new plugin from the beginning, the ride ran on.

**Cause,** by reading. 0.5.0's mark of the second start has no `nanos`, so the redelivered end ties with it and is ranked above it. The start then counts as a repeat and keeps its rank, since `aboveItsBatch` passes over marks if both state their times.
The fixes for [redelivery after the upgrade](kafka-redelivery-after-the-upgrade.md) and for [such starts](kafka-start-in-the-ends-millisecond.md) both missed it.

**No fix was tried.** The likely one lets a record that 0.5.0 marked rise above those that state an earlier time too.

**How it ended.** [The connectors now keep no state](../../kafka-without-state.md). Each record has its own time to the nanosecond, and no rank. After an upgrade from such a mark, the redelivered end and start both apply, in that order, so the ride runs on with a new query.

**Test.** `RidesUpgradeTest.aRedeliveryEndsNoRideThatBeganInTheMillisecondOfTheEndBeforeIt`
