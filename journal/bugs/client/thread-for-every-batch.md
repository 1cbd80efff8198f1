# On Java 17 a dead cluster cost a thread for every batch, and small batches were given up too soon

Status: fixed.

Found by an independent check, by a model that wrote none of the product. At a container's limit of 2,048 threads, 318 futures never ended. Sent one at a time, positions were `UNAVAILABLE` from 130,000 unsettled on.

**Cause.** A batch kept its thread until it was settled, and failing to start one was not caught. Each batch was charged for a thread, though batches share one.

**Fix.** A batch that is older than 1.5 s waits in a queue with a timer, and 32 threads serve the queue. At most 1,024 platform threads serve the younger ones. A future ends whatever is thrown. The thread is charged to the request.

**Test.** `NeverHangsTest.batchesThatAClusterCannotTakeWaitWithoutAThreadEach` on Java 17, and `SendingTest.smallBatchesThatShareARequestShareItsCost`.
