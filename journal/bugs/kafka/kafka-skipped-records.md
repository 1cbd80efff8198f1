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

Both were run three times more, with the same settings on four cores, after [ids were checked for one hash](kafka-merged-ids.md) too. A compiler shared the cores at the end of 0.5.0's last run.

| Seconds until some and all, in each run | 0.5.0 | 0.6.0 |
| --- | --- | --- |
| A cold start | 3.3, 13.3; 3.5, 15.5; 3.3, 11.3 | 3.5, 11.5; 3.3, 14.3; 5.5, 14.5 |
| Connector paused | 1.0, 1.0; 0.8, 0.8; 0.8, 0.8 | 0.9, 0.9; 0.9, 0.9; 0.4, 1.4 |
| Worker killed | 1.5, 2.5; 1.2, 3.2; 0.7, 1.7 | 3.6, 3.6; 3.2, 4.2; 4.0, 5.0 |
| Servers killed | 0.5, 3.5; 1.0, 4.0; 1.5, 2.5 | 0.9, 5.9; 0.8, 4.8; 1.6, 4.6 |

Positions a second were 390,000 and 344,000 with 0.5.0, of which one run gave no figure, and 359,000, 321,000, 342,000 with 0.6.0.

**Test.** `BacklogTest`, `SinkSeedsTest`, and `PipelineTest.aBacklogIsPassedOverAndThenGetsItsDeadLetters`
