# While the state topic's brokers were away, one new device stopped the whole fleet's positions

Status: obsolete. See [kafka-without-state](../../kafka-without-state.md). Until then: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** The state topic's broker was killed, and one new device reported. From 4 s later no tick had any of the 2,000 known devices' positions.
Likewise, one ride that was ended over HTTP made the source write the others' results late.

**Cause.** Kafka's producer blocks in `send` while it has no description of the topic, which it forgets when it loses all brokers, and after five quiet minutes. That took 2 s of the task's thread at each poll. So did looking for a topic that the task had never reached.

**Fix.** `send` blocks for 5 ms at most, and an entry that it does not take stays queued. The topic is always made on another thread. The producer remembers it for seven days. That alone was the first fix, and does nothing for a lost broker.

**Cost.** Not measured. A task's first reading of the names still waits, once.

**Test.** `StateOutageTest`, `StateTopicTest.aTaskWithOtherWorkDoesNotWaitForATopicThatItHasNeverReached` and `PipelineTest.aNameAfterAQuietSpellWaitsForNoDescriptionOfTheTopic`
