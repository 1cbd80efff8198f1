# A Kafka sink that does not depend on Connect's calls

**Problem.** Two ways of Connect's made timely positions late.

- A sink that was paused and resumed in an outage went back to work 56 s after the cluster had returned. Connect clears a task's timeout before each poll, and a pause or a resume ends that poll without a call of `put`. The task had paused its partitions for lack of room, so no record woke it before the next flush. The example's flush of 1 s hid this from every test.
- Before each commit, Connect waits for every dead letter [on the task's thread](bugs/kafka/kafka-dead-letter-topic-away.md).

Only the chosen options were built. The others were reasoned out from Connect's source.

## Pause and resume

| Option | Against it |
| --- | --- |
| Set the timeout in `open` and `preCommit` too | Neither is called after a resume. It is done, as it costs nothing. |
| Require a short flush interval | A setting is no fix, and the worker may be shared |
| Set the timeout from another thread, again and again | The next poll begins microseconds after the resume, so it is a race |
| Block in `put` until there is room | Connect can then neither stop the task nor move its partitions |
| **Never pause a partition** | In an outage the task fetches one batch again each second |

A task without room waits in `put` for up to a second. It then seeks back to the batch's first records, and holds their offsets back. So a task that needs waking always has a record to wake it. A thread of its own sends what it has taken, also when the topic is quiet.

Converters and transforms run again on a batch that was given back. A record in it that the converter refuses thus gets a dead letter each second of the outage. The example's converter refuses none.

In one run of `OutageBenchmark` with 30,000 devices and three servers on four cores, every position was saved again 0.7 s after a pause of 15 s, and 2.9 s after the servers had been frozen as long. The cold start took 17.9 s.

## Dead letters

The plugin's producer never blocks, and a letter holds its offset back until it is written. Beyond 150,000 letters, the positions sink keeps only their offsets, and judges those records again later.

A letter must have the record's own bytes, and a sink gets only converted values.

| Option | Against it |
| --- | --- |
| Write the converted value as JSON | A topic of Avro would get letters that its tools cannot read |
| Read each refused record from Kafka again | A second consumer, and a second fetch of most of the topic |
| **Take the bytes from the runtime's record, by reflection** | That is no part of Connect's API |

If the method is missing, or the plugin's credentials may not write the topic, the letter goes to Connect's reporter as before. So an upgrade loses no letter. Connect's own metrics count only the letters that it writes.

**Test.** `ConnectDefaultsTest` has a real worker that flushes once a minute. Both of its tests fail with the plugin of 0.6.0, at the first position after the resume.
