# With exactly-once support, an outage of the results topic failed the Kafka source

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** One broker of two was down for 85 s, with a partition of the results topic. When it returned the task was `FAILED`, and stayed so.

**Cause.** Connect writes each poll in a transaction. The brokers abort one after `transaction.timeout.ms`, 60 s by default, and Connect then fails the task outside the plugin's code.

**A fix that was undone.** The example asked for 15 minutes, the most that brokers allow by default, and the same outage then cost no tick. Another independent check killed a worker in a transaction.
It could not start again until that expired, since it first reads the shared offsets topic as `read_committed`. So both sinks stopped too, and that is worse. An offsets topic of the source's own may avoid it.

**Ways that were not taken.** Returning no records while the topic looks away leaves the transaction that is under way as it goes, and costs a request in each tick.
Restarting the task after every outage of the topic would drop the results that a source without transactions is holding, and a connector cannot tell which kind it has.

**Fix.** A task cannot restart itself, but its connector can: Connect starts a task anew when its settings change. `AbortedTransactions` asks the brokers every 3 s for the source's transaction, and the connector changes a setting when that stays aborted.

**Cost.** The source needs `tailwatch.kafka.bootstrap.servers`, and the right to describe its transactional id. Without them it stays failed. The task may show as `FAILED` for some seconds, and results over 60 ticks back are `incomplete`, as after a crash.

**Test.** `RidesPipelineTest.aSourceOutwaitsAnOutageOfItsTopicThatIsLongerThanATransaction`. `theExamplesSourceHasTransactionsOfAMinuteAtMost` guards against the fix that was undone.
