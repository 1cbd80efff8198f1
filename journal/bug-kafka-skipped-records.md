# The Kafka sink skipped records, timely ones too, with no dead letter

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** Behind a producer whose clock was 5 s slow, one old record in 20 made the sink skip a quarter of 300,000 timely positions. A task that was slow, or only warming up, skipped to the end. Neither wrote dead letters.

**Cause.** `Backlog` sought by Kafka's timestamps, corrected by one record's own time. Any clock may be wrong, and what it passed was gone for good.

**Fix.** `Ends` looks at each partition's end ten times a second, also while the task is paused. A task passes over what it saw there before the oldest open tick began. `Arrears` owes that range, reads it for a quarter of each tick, and holds the offset back until then.

| Not built | Why |
| --- | --- |
| Always leap to the end | With a close delay of 10 s, a pause of 12 s would make 11 s of timely positions late. Only a task that falls behind again goes there. |
| A bit for each offset passed over | An outage has no bound, and a range costs the same at any length |

**Cost.** A dead letter for each late record, and offsets that wait for them. A new task needs up to a tick and a close delay to see that it is behind.

**Test.** `BacklogTest`, `SinkSeedsTest`, and `PipelineTest.aBacklogIsPassedOverAndThenGetsItsDeadLetters`
