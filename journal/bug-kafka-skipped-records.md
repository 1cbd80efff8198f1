# The Kafka sink skipped records, timely ones too, with no dead letter

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** Behind a producer whose clock was 5 s slow, one old record in 20 made the sink skip a quarter of 300,000 timely positions. A task that was slow, or only warming up, skipped to the end. Neither wrote dead letters.

**Cause.** `Backlog` sought by Kafka's timestamps, corrected by one record's own time. Any clock may be wrong, and what it passed was gone for good.

**Fix.** `Ends` looks at each partition's end ten times a second, also while the task is paused. A task passes over what it saw there before the oldest open tick began. `Arrears` owes that range, reads it for a quarter of each tick, and holds the offset back until then.

| Not built | Why |
| --- | --- |
| Always leap to the end | With a close delay of 10 s, a pause of 12 s would make 11 s of timely positions late. Only a task that falls behind again goes there. |
| A bit for each offset passed over | An outage has no bound, and a range costs the same at any length |

**Cost.** A dead letter for each late record, and offsets that wait for them. A restart during that wait sends saved positions again, and those whose ticks have left the log become `expired` dead letters.

A task that was dead or frozen needs up to a tick and a close delay to see that it is behind. These are single runs of `OutageBenchmark` with `-Ddevices=30000 -Dseconds=15 -Dservers=3`, on four cores of a busy machine. Each gives the seconds until a tick had some positions, and all.

| Outage | 0.5.0 | With this fix |
| --- | --- | --- |
| A cold start | 3.2, 9.2 | 6.1, 15.1 |
| Connector paused | 0.6, 0.6 | 1.1, 1.1 |
| Worker frozen | 0.9, and only half after 20 | 3.8, 4.8 |
| Worker killed | 1.2, 2.2 | 3.4, 3.4 |
| Servers killed | 0.6, 3.6 | 2.9, 3.9 |
| Broker killed | 3.3, 3.3 | 5.6, 5.6 |

`SinkBenchmark` with `-Dtasks=1 -Dservers=1 -Ddevices=150000` gave 371,000 and 373,000 positions a second before, and 312,000 to 375,000 in five runs after, with a median of 359,000. Two more runs gave no figure. In the one whose logs were kept, the benchmark's own producer was stuck for two minutes on a topic that had just been created.

**Test.** `BacklogTest`, `SinkSeedsTest`, and `PipelineTest.aBacklogIsPassedOverAndThenGetsItsDeadLetters`
