# A refused Kafka start cancelled another feed's end

Status: fixed, before any release. Found by an independent check by a model that wrote none of the product.

**How it showed.** A ride ended in one feed, and its id started 2 ms later in another that shares the state topic. Up to 4 of 20 ended rides ran on, with no dead letter, and up to all 20 starts were lost.

**Cause.** It came with [the refusal of another feed's id](kafka-ride-took-another-feeds-query.md). A record's mark is stored before the cluster refuses it, and superseded the other feed's records. And a start was refused at once if its sink was the quicker one.

**Fix.** A mark names its connector and feed, and a sink heeds only those that share either, and 0.5.0's, which name neither. With the feed alone, a repeated start would revive an ended ride after a change of `tailwatch.feed`.
A start waits 10 s for the other feed's query to end. With a real broker, all 120 such rides then changed feeds.

**Cost.** About 45 bytes for each mark. A start whose id stays taken holds the offsets back for 10 s. One that has waited may begin a tick after the other's end. An end that is delivered again after its id has moved is a dead letter.

**Test.** `RidesIntakeTest.anotherFeedsRefusedStartSupersedesNoEnd` and `aStartWaitsForTheEndInAnotherFeed`. They replace a test with one sink, in which the superseded end had no query to end. `aSinkWithANewNameOrFeedRevivesNoRide` guards the fix.
