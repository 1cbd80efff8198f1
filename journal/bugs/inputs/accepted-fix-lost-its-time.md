# A standing vehicle's second fix in a tick was accepted without its time

Status: fixed.

Found by an independent check by a model that wrote none of the product.

**How it showed.** Two fixes of one place arrived in one tick, and both were `accepted`. The newer one's repeat with no tick was then `late`, and a fix from between them moved the vehicle back. Each was 4 of 4.

**Cause.** A repeat was told by its place alone, and a tick keeps one time for a vehicle.

**Fix.** A fix whose tick has one of another time is a `conflict`, as a moving vehicle's is, before the close and after it. Keeping the newer time instead would make the older fix's repeat `late`. Keeping both would need a range of times in the columns and the copies.

**Cost.** With `max_age_ms`, such a fix is now refused, and comes out of its sender's ration of conflicts. A repeat must state the same time. Timed fixes are stored one at a time, which was not measured.

**The same with no time.** A fix that meets its place in a position with no time is [a `conflict` too](../../fix-times-across-groups.md#a-fix-that-repeats-a-position-with-no-time), except in a tick of 0.7.0 or of another cluster, where that may be its own copy.
The Kafka sink had the first mistake too, when it settled a shared id's records by their place.

**Test.** `FixOrderTest.aFixOfAnotherTimeIsNoRepeatThoughItsVehicleStandsStill` and the four tests after it, `ShipmentsTest.aSharedIdsFixOfAnotherTimeIsNoRepeatIfTimesAreSent`, and the model in `ReplicaTimesTest`.
