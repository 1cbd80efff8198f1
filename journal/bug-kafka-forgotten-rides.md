# A ride that ended during a long outage of the Kafka source lacked its last records

Status: fixed in part. Found by a model that wrote none of the product, reading the code and the journal.

**How it showed.** The manual listed it as a limit.

**Cause.** The cluster may forget a query 120 ticks after its end, and a feed's events then lack it.

**Fix.** The rides sink stores each query's first and last tick before it commits. The source fills a `partial` event with an `incomplete` result for each ride that is missing.

**Still open.** It knows only rides that this release's sink started or ended. One that was ended over HTTP counts as running until `ride.max.hours`, so it may get `incomplete` records after its end. A second independent check saw 66 of them after an outage of 143 s, with 100 ms ticks. So the fix brought this in. It stays, since a missing record can hide that a ride is unwatched, and an extra `incomplete` one cannot. No cure has been tried.

**Cost.** Two more state entries for each ride.

**Test.** `ResultsOutletTest.aRideThatTheClusterHasForgottenHasARecordForEachOfItsTicks`. `andNoneAfterAnEndOverHttp` is expected to fail.
