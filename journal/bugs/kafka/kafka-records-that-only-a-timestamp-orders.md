# A ride's records that only Kafka's timestamp orders can count wrongly

Status: limit.

**Found by.** An independent check by a model that wrote none of the product, reading [the design](../../kafka-without-state.md).

| How it shows | Cause |
| --- | --- |
| A producer repeats a start with no `time` after its end, and the ride runs | It has the bytes of the id's next ride, and a later timestamp |
| An end with no `time` has an earlier timestamp than its start. It is a dead letter, and the ride runs. | The cluster keeps offsets only for the id's newest time |
| A record whose timestamp is over an hour ahead is a dead letter, and counts if it is delivered again once its time has come | Only the cluster's clock can refuse it, and the refusal leaves no row. Brokers refuse such timestamps by default. |

**Considered, and not built.**

| Option | Against it |
| --- | --- |
| Require `time` | Every topic without one would become dead letters |
| Send a losing end again at its start's time, for the offsets to decide | An end wins a tie with another partition, and the sink cannot see the start's. A redelivered end would then end the id's next ride. |
| Keep a row for the refusal until its time has passed | A producer whose clock is a year ahead would fill the cluster for a year |
| Keep the bound with the sink's offsets | The late delivery comes from a reset, which deletes them |

**Test.** `RidesIntakeTest.aStartWithNoTimeThatIsRepeatedAfterItsEndRevivesNothing` and `OrderedChangesTest.aQueuesRecordThatWasTooFarAheadStaysRefused`, which are expected to fail.
