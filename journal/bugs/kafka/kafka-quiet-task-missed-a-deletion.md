# A quiet Kafka task did not notice that the state topic was deleted

Status: obsolete. See [kafka-without-state](../../kafka-without-state.md). Until then: fixed, before any release. Found by an independent check by a model that wrote none of the product.

**How it showed.** The state topic was deleted, and no start, end or new device came for 20 s. After a restart of the tasks, a repeated start revived an ended ride, and results were keyed by a number in place of the ride's name.

**Cause.** A task saw a deletion only because its consumer had the broker make the topic again. [An earlier fix](kafka-state-topic-with-defaults.md) turned that off, and the reading back of the last entry then got no answer.

**Fix.** After 2 s without that answer, the task makes the topic if it is absent. It then sees the loss, and writes its entries again. To undo the earlier change would have left the topic with the broker's replicas, and helped on no broker that makes no topics.

**Cost.** While the answer is missing, as in an outage, a task opens an admin client every 2 to 12 s. By reading, one whose only entry had offset 0 sees the loss only once any task writes again.

**Test.** `PipelineTest.aTaskWithNothingToWriteNoticesThatTheStateTopicIsGone`
