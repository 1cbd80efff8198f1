# A refused Kafka start cancels another feed's end

Status: open. Found by an independent check by a model that wrote none of the product.

**How it shows.** A ride ends in one feed, and its id starts 2 ms later in another that shares the state topic. Up to 4 of 20 ended rides ran on, with no dead letter, and most of the starts were refused.

**Cause,** by reading. It came with [the refusal of another feed's id](bug-kafka-ride-took-another-feeds-query.md). The start's mark is stored before the cluster refuses it, and supersedes the end. That fix stays, since the bug before it ended another rider's query in silence.

**To try.** Let a mark name its feed, and let such a start wait for the end.

**Test.** `RidesIntakeTest.aStartThatWasRefusedForThatSupersedesNothing` shows the cause with one sink, and is expected to fail.
