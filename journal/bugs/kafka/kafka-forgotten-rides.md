# A ride that ended during a long outage of the Kafka source lacked its last records

Status: fixed. Found by a model that wrote none of the product, reading the code and the journal.

**How it showed.** The manual listed it as a limit.

**Cause.** The cluster may forget a query 120 ticks after its end, and a feed's events then lack it.

**Fix.** The rides sink stores each query's first and last tick before it commits. The source fills a `partial` event with an `incomplete` result for each ride that is missing.

That brought in a new fault, which a second independent check found. A ride that had been ended over HTTP counted as running until `ride.max.hours`, and got 66 `incomplete` records after a later outage.
So the source now also stores the end of each ride that a whole event lacks.

**What no connector can mend.** A ride that is ended over HTTP during such an outage, and forgotten, gets `incomplete` records up to the last tick that is `partial`. Neither Kafka nor the cluster has its last tick any more, so an end at the outage's start
looks just like one at that tick. The source must write too many records for the first, or too few for the second. It writes too many, since a missing record can hide that a ride is unwatched.

The other choice was built: to fill in only rides whose end a connector saw. The test's ride then had no record for any of its three ticks.

**Cost.** Two more state entries for each ride, and a pass over the rides at each tick, which was not measured.

**How it ended.** [The connectors now keep no state](../../kafka-without-state.md). The source invents no record. It writes one gap record for the ticks whose rides the cluster may have forgotten, so a missing record no longer hides anything.

**Test.** `ResultsOutletTest.aRideThatTheClusterHasForgottenGetsNoRecordButItsTicksAreAGap` and `ResultRecordsTest.ticksThatMayLackARideHaveOneGapRecordAlsoThroughARestart`
