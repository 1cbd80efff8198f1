# A ride's records that only Kafka's timestamp orders can count wrongly

Status: limit.

**Found by.** An independent check by a model that wrote none of the product, reading [the design](../../kafka-without-state.md).

| How it shows | Cause |
| --- | --- |
| A producer repeats a start with no `time` after its end, and the ride runs | It has the bytes of the id's next ride, and a later timestamp |
| An end with no `time` has an earlier timestamp than its start. It is a dead letter, and the ride runs. | The cluster keeps offsets only for the id's newest time |
| A record whose timestamp is over an hour ahead is a dead letter, and counts if it is delivered again once its time has come | Only the cluster's clock can refuse it, and the refusal leaves no row. Brokers refuse such timestamps by default. |

**Built, and taken out.** The first ran in the sink's tests. The others ran on the control log's state machine, with room for 100 KB of queries and rows.

| Option | What it mended | How it failed |
| --- | --- | --- |
| Require `time` | No record goes by its timestamp | Every topic without one becomes dead letters, so none of its riders is watched. 32 of `RidesIntakeTest`'s 50 tests failed. |
| In an id's first query, an end at a later offset of the start's partition takes the start's time | The end from a clock that is behind | A late end of an id's ride ended its next ride, which had the same rider. In `TiedChangesTest` the outcome depended on the order of arrival. |
| Record a start that is too far ahead as an end at its time | It stays refused | The producer's corrected start was `superseded`. And 1,523 starts from a clock 9 hours ahead filled the cluster. |
| Keep a row for just that time, if it is under a day ahead | It stays refused, and the corrected start applies | 1,558 such starts filled the cluster. Another feed's starts were `full` 9 hours later, and applied after 11. Without the rows, 20,000 cost it nothing. |

Each leaves riders unwatched to spare others some results that nobody needs, which is the worse fault.

**Considered, and not built.** A bound that is kept with the sink's offsets. The late delivery comes from a reset, which deletes them.

**Test.** `RidesIntakeTest.aStartWithNoTimeThatIsRepeatedAfterItsEndRevivesNothing` and `OrderedChangesTest.aQueuesRecordThatWasTooFarAheadStaysRefused`, which are expected to fail.
