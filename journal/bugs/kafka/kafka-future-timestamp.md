# One timestamp in the future kept the Kafka sink late for minutes

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** After a pause of a minute the sink never skipped, and up to 147 ticks had no position.

**Cause.** Kafka's search by timestamp gives the earliest match. That was an old record dated half an hour ahead, which lay behind the task.

**Fix.** [No timestamp decides a leap](kafka-skipped-records.md).

**Cost.** See that entry.

**Test.** `BacklogTest.onlyWhatWasWrittenBeforeTheOpenTicksIsPassedOverWhateverItsTimestamp`
