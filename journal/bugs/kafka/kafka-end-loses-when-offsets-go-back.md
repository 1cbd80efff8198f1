# A Kafka end loses to its start when the topic's offsets go back

Status: fixed. Found by reading, and shown with a real broker.

**How it shows.** A ride's start and end have no `time`, and share a millisecond of Kafka's timestamp. Between them the topic is made again, restored or cut short, so the end's offset is no higher. The end is a dead letter, and the ride runs until `ride.max.hours`.

**Cause.** The cluster took an end at a lower offset for a redelivery, although it had never seen that end.

**Fix.** An id's row keeps which ends it has seen, and the sink says in which order it read the records. [A new end that was read later wins](../../kafka-without-state.md#offsets-that-go-back).

**Test.** `ReturningTopicTest`, and the tests of queues in `OrderedChangesTest`.
