# A fix that was `late` is a `conflict` when it is repeated at a successor

Status: open.

Found by reading, in an independent check by a model that wrote none of the product. In a run through a switch it was 150 of about 11,500 repeats.

**How it shows.** A fix is `late` for being out of order, and another then fills its tick. After a switch its repeat is a `conflict`. Both say truly that it is not saved.

**Cause.** Copies carry no refusals. A resharding's lack them too, but there a repeat goes to the old shards for as long as its tick is kept.

**Why it is open.** [Judging it again](../../fix-times-across-groups.md#late-or-conflict) gives the opposite change, and carrying refusals needs a new form of the tick stream and of the log.

**Test.** `ReshardedLogTest.aFixThatWasLateStaysSoAtTheNewShards` asks a copy, and is expected to fail.
