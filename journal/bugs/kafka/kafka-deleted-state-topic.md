# A deleted Kafka state topic stopped the whole fleet's positions

Status: obsolete. See [kafka-without-state](../../kafka-without-state.md). Until then: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** The broker made no topics by itself. Two minutes after the deletion nearly every tick was empty, and no ride started, with all tasks `RUNNING`.

**Cause.** A task made the topic only at its first use. Once the producer had given an entry up, each new attempt held the task's thread for 2 s.

**Fix.** After any failure, a thread beside the task makes the topic again if it is gone.

**Cost.** In an outage, each task lists the topics every few seconds.

**Test.** `PipelineTest.aStateTopicThatHasLostItsEndIsNoticedAndReadAgain`
