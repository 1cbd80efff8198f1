# The Kafka state topic refused a worker whose clock was ahead

Status: obsolete. See [kafka-without-state](../../kafka-without-state.md). Until then: fixed. Found by an independent check by a model that wrote none of the product, in reading the code.

**How it showed.** A real broker answered an entry dated two hours ahead with `InvalidTimestampException`, on which a task fails.

**Cause.** Entries had the worker's time, and Kafka 4 refuses one that is over an hour ahead.

**Fix.** The topic is created with `message.timestamp.type=LogAppendTime`. An older one needs that setting by hand, and so do the user's own topics.

**Cost.** None.

**Test.** `PipelineTest.aStateTopicTakesEntriesFromAClockThatIsAhead`
