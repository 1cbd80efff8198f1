# A restarted, idle Kafka rides task could not refill a deleted state topic

Status: obsolete. See [kafka-without-state](../../kafka-without-state.md). Until then: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** The rides task restarted, and the state topic was deleted before its next record. After another restart, a repeated start revived an ended ride, and a running ride's results were keyed by a number.

**Cause.** The task read the marks only when it had a record, and watched only an entry that it had written itself.

**Fix.** It reads them at its start, once the cluster answers. Until it writes an entry, it watches the last one that it has read.

**What is left.** If the topic is deleted while no rides task has read it, no copy of the marks is left. The next task cannot tell that from a first start. A reset of the sink's offsets rebuilds them from what the rides topic still has.

**Cost.** An idle task holds the marks in memory, and reads one entry back every 5 s. One that may not read the topic fails at its start, and not at its first ride.

**How it ended.** [The connectors now keep no state](../../kafka-without-state.md). The order of a ride's records is in the cluster's control log.

**Test.** `RidesIntakeTest.aRepeatedStartRevivesNoRideThoughTheTaskKnowsNothingOfItsEnd`
