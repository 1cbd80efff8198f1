# The Kafka sink's arrears gave a wrong outcome, and could stop all shards

Status: fixed. Found by a model that wrote none of the product, reading the code and the journal.

**How it showed.** [kafka-arrears](../../kafka-arrears.md) listed both as its price. A position that may have been saved became `expired`, and with 16 MB of owed offsets the task paused.

**Cause.** A position that was read again lost its doubt. The offsets were kept only as bits.

**Fix.** Such a position is `unknown`. At 16 MB the bits become one range, all of which is sent again.

Two things stay, and must. Offsets wait for a lost shard's ticks to expire, since its positions have no outcome before. And a dead letter may come twice, since Connect writes them outside any transaction.

**Cost.** Past 130 million offsets, positions that were saved are counted again, and may become `unknown` dead letters.

**Test.** `ShipmentsTest.aPositionThatWasSentBeforeIsUnknownOnceItsTickHasLeftTheLog`, and `ArrearsTest.itsMemoryIsBoundedAndItForgetsNoDebt`
