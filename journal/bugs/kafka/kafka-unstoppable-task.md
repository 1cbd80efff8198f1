# A Kafka task that waited could not be stopped

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** A rides task with wrong URLs was given the right ones. Its successor started no ride for 286 s.

**Cause.** Connect stops a task only after `put` returns. That waited without end for the cluster and the state topic, and so did the source's `poll`.

**Fix.** The rides' requests run on other threads, and `put` only looks at their answers. A call to the state topic is one attempt of about 2 s. A task logs what it waits for.

Two faults in rebalances were found on the way. A partition that was given up kept its positions and dead letters under way. And Connect remembers a pause through a rebalance, so a partition that came back could stay paused.

**Cost.** A ride's change waits up to 5 ms for the next call.

**Test.** `RidesIntakeTest.aTaskWithoutServersReturnsAndGivesUpItsPartitions`, the two tests of partitions in `PositionsIntakeTest`, and `SinkSeedsTest`
