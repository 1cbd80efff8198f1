# A Kafka start that followed its id's end by under a millisecond was dropped

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** A producer ended a ride and started that id's next one 0.3 ms later by `time`. No query started, and there was no dead letter.

**Cause.** Times were cut to milliseconds, and an end wins a tie.

**Fix.** A mark keeps the rest of each stated time, in the new field `nanos`, and is ranked by it. To round starts up instead would revive a ride whose end has the very same time.

**What the first fix missed.** It kept the rest only in memory, so the two still tied if the task restarted between them.
And the milliseconds still came from a double, which rounded every eighth time in nanoseconds down. Such an end lost its tie with a start in milliseconds, as another independent check showed. Those are now read exactly.

**Cost.** About 24 bytes of heap for each mark. An end that repeats its start's time with fewer digits is now earlier than that start, as one in whole seconds always was.

**Test.** `RidesIntakeTest.timesWithinOneMillisecondKeepTheirOrder`, `timesWithinOneMillisecondAlsoKeepTheirOrderThroughARestart` and `anEndInNanosecondsTiesWithAStartInMilliseconds`.
