# With exactly-once support, an outage of the results topic failed the Kafka source

Status: open. Found by an independent check by a model that wrote none of the product.

**How it showed.** One broker of two was down for 85 s, with a partition of the results topic. When it returned the task was `FAILED`, and stayed so.

**Cause.** Connect writes each poll in a transaction. The brokers abort one after `transaction.timeout.ms`, 60 s by default, and Connect then fails the task outside the plugin's code.

**A fix that was undone.** The example asked for 15 minutes, the most that brokers allow by default, and the same outage then cost no tick. Another independent check killed a worker in a transaction.
It could not start again until that expired, since it first reads the shared offsets topic as `read_committed`. So both sinks stopped too, and that is worse. An offsets topic of the source's own may avoid it.

A plugin cannot keep Connect from beginning a transaction, or restart its own task.

**Test.** `RidesPipelineTest.theExamplesSourceHasTransactionsOfAMinuteAtMost` guards against that fix. `aSourceOutwaitsAnOutageOfItsTopicThatIsLongerThanATransaction` is expected to fail.
