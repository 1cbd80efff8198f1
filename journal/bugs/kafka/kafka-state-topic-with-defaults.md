# A deleted Kafka state topic came back without its settings

Status: obsolete. See [kafka-without-state](../../kafka-without-state.md). Until then: fixed. Found by reading the code, and shown on a real broker.

**How it showed.** The broker made topics by itself, as by default, and kept them for ten minutes. After a deletion the state topic had that retention and no compaction, so names and marks would expire in mid-ride.

**Cause.** A running task's own clients had the broker make it, before the task could.

**Fix.** A task that sees another topic under that name, with no settings of its own, gives it the usual ones. Its consumers make no topics; a producer has no such switch.
The topic that a task finds at its start is never changed, since a wrong `state.topic` would then compact the user's own data.

**Cost.** It takes the rights to describe and alter the topic's settings. A task without them logs what to set. The number of replicas stays the broker's.

**Test.** `PipelineTest.aStateTopicThatComesBackWithTheBrokersDefaultsGetsItsSettings`
