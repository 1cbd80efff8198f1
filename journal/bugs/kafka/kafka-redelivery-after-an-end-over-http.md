# A redelivered start revived a ride that had been ended over HTTP

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** After a reset of the rides sink's offsets, such a ride ran again.

**Cause.** Its start was still its latest record, and the sink added a query whenever none ran.

**Fix.** A start that has a mark already does nothing if the cluster shows its very query as ended.

**What is left.** The cluster forgets a query 120 to 3,600 ticks after its end. It then answers as for one that a restore has lost, and a reset is how such rides come back. The sink starts both, since an unwatched rider is worse than a query too many.

It also starts the ride if the ended query may be an earlier record's: after an end in the topic, or a like start with another time. A task may have died between the mark and the change.

**Cost.** For as long as the cluster remembers them, a reset does not bring back queries that were ended by mistake. New starts do.

**How it ended.** [The connectors now keep no state](../../kafka-without-state.md). An end over HTTP keeps the time of the ride's start, and wins the tie with it. Once the cluster forgets the ride, the feed's floor refuses that start. A restore lacks both, so a reset still brings back the rides that it has lost.

**Test.** `RidesIntakeTest.onlyANewStartRevivesARideThatWasEndedOverHttp` and `alsoOnceTheClusterHasForgottenIt`, `RidesPipelineTest.redeliveryRevivesNoRideAndEndsNoLaterOne`, and `RestoredClusterTest`
