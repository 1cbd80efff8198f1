# A new rides sink waited for brokers that it did not need

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** With nothing at `tailwatch.kafka.bootstrap.servers`, a new sink started no ride for 100 s, and its log blamed the cluster.

**Cause.** Until its feed had a floor, each task first listed the brokers' topics, to look for the state topic of 0.6.0.

**Fix.** Rides wait for that only if the feed has a query with no time, as those of 0.6.0 are. Otherwise they wait 5 s at most, and the search goes on beside them: all that can be left to tell are ends, which their times order however late they come. The log names the brokers.

**Cost.** While those brokers are away, a task's first ride is 5 s late. At an upgrade with no ride running, a repeated start of an ended ride runs until they answer.

**Test.** `RidesUpgradeTest.withNoOldQueryRidesGoOnWhileTheBrokersAreAwayAndTheEndsAreToldLater`.
