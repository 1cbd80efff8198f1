# With exactly-once support, an outage of the results topic failed the Kafka source

Status: fixed in part. Found by an independent check by a model that wrote none of the product.

**How it showed.** One broker of two was down for 85 s, with a partition of the results topic. When it returned the task was `FAILED`, and stayed so.

**Cause.** Connect writes each poll in a transaction. The brokers abort one after `transaction.timeout.ms`, 60 s by default, and Connect then fails the task outside the plugin's code.

**Fix.** The example asks for 15 minutes, the most that brokers allow by default. The same outage then cost no tick.

**What is left.** A longer outage still fails the task. A plugin cannot keep Connect from beginning a transaction, or restart its own task.

**Cost.** By reading, a dead worker's open transaction holds `read_committed` readers, also of Connect's offsets, until its task starts elsewhere, for up to 15 minutes. Brokers with a lower `transaction.max.timeout.ms` refuse the setting.

**Test.** `PipelineTest.theExamplesSourceHasTheLongestTransactionsThatBrokersAllowByDefault`. `aSourceOutwaitsAnOutageOfItsTopicThatIsLongerThanATransaction` is expected to fail.
