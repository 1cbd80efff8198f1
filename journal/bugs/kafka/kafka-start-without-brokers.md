# A Kafka task that started in a broker's outage failed for good

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** Tasks were restarted during an outage of 80 s. All three were `FAILED` afterwards.

**Cause.** `StateTopic`'s constructor made one attempt to reach the brokers.

**Fix.** The topic is created at its first use, and attempts go on. A broker's name that does not resolve is an outage too, which has no test.

With a dead-letter topic, Connect itself fails a sink in the same way, before any of the plugin's code runs. The example's sinks therefore raise `admin.override.default.api.timeout.ms` to 24 days.

**Cost.** A wrong address of the brokers is now a warning every 10 s, and no longer a failed task.

**Test.** `StateTopicTest` and `DeadLetterStartTest`
