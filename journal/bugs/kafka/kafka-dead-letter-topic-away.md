# While the dead-letter topic is away, one refused record stops a Kafka sink

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** The one broker with the dead-letter topic was down for 25 s, and one position came late. 24 ticks had no position, and the fleet's timely ones were later refused as `late`. By reading, starts and ends stop likewise.

**Cause.** Before each commit, Connect waits for every dead letter, on the task's thread and with no limit. The example gave the topic one replica.

**What was changed.** The example takes the brokers' default number of replicas, and the manual asks for three. With a fixed three, the first try would not start on its one broker.

**Why it is open.** One letter that is under way blocks the next commit, so no limit on their number helps. The sink would have to write dead letters with a producer of its own, for which it lacks Connect's credentials. That was not built.

**How it ended.** The sinks write dead letters with [a producer of their own](../../kafka-sink-thread.md), which never blocks. Only offsets wait.

**Test.** `HeldOffsetsTest.positionsGoOnWhileADeadLetterCannotBeWritten` and `moreDeadLettersThanATaskHoldsWaitInKafkaForTheirTopic`, and `ConnectDefaultsTest`
