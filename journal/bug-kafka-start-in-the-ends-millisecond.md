# A Kafka start that followed its id's end by under a millisecond was dropped

Status: fixed in part. Found by an independent check by a model that wrote none of the product.

**How it showed.** A producer ended a ride and started that id's next one 0.3 ms later by `time`. No query started, and there was no dead letter.

**Cause.** Times were cut to milliseconds, and an end wins a tie.

**Fix.** A task keeps the rest of each stated time, and ranks by it. The ranks are stored, so the order holds through restarts and redelivery. To round starts up instead would revive a ride whose end has the very same time.

**What is left.** The rest itself is not stored, which keeps the state topic's entries as they were. So the two still tie if the task restarts after it has committed the first, and before it reads the second.

**Cost.** About 24 bytes of heap for each mark. An end that repeats its start's time with fewer digits is now earlier than that start, as one in whole seconds always was.

**Test.** `RidesIntakeTest.timesWithinOneMillisecondKeepTheirOrder`. `alsoIfTheTaskRestartsBetweenThem` is expected to fail.
