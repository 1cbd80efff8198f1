# A Kafka end loses a tie with a start in another partition

Status: fixed. Found by a model that wrote none of the product, by restoring a deleted test. It was not shown with a real broker.

**How it shows.** A ride's start and end have no `time`, share a millisecond of Kafka's timestamp, and lie in different partitions or topics. If the start has the higher offset, the ride runs until `ride.max.hours`. For each million by which it is higher, an end that is a millisecond later loses too.
The end is a dead letter, `superseded`, only if it is read second. Release 0.6.0 ended the ride, and the manual says that an end wins a tie.

**Cause.** `Ride.asOf` adds the offset to the timestamp, as nanoseconds. Offsets of different partitions say nothing of order, and the cluster cannot tell that they were compared.

**Fix.** A change carries its partition and offset beside its time, and the cluster [compares offsets only within a partition](../../kafka-without-state.md).

**Test.** `RidesIntakeTest.andAnEndFollowsAStartOfTheSameTimestamp`, and the two tests of partitions in `OrderedChangesTest`.
