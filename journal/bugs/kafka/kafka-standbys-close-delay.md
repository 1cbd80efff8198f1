# The Kafka sink judged positions by the other cluster's close delay

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** After a switch from a close delay of 0.5 s to 10 s, 40% of timely positions were skipped, with no dead letter.

**Cause.** `ClusterTime` took the schedule from whichever server answered.

**Fix.** It believes only a cluster whose role is `owning`, and of two such the one with the later first tick. A wrong schedule can also no longer drop a record, since [what is passed over is owed](kafka-skipped-records.md).

**Cost.** A task that starts while no cluster owns the ticks waits for one.

**Test.** `ClusterTimeTest.aClusterThatOwnsNoTicksIsNotBelieved`
