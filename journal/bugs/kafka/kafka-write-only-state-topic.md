# The Kafka positions sink failed if it could only write the state topic

Status: obsolete. See [kafka-without-state](../../kafka-without-state.md). Until then: fixed, before any release. Found by reading the code, and shown on a real broker.

**How it showed.** With an ACL that allowed only writing, the task was `FAILED` and committed none of 60 positions. Release 0.5.0's never read that topic.

**Cause.** The sink now reads the names, to [refuse a second device with one hash](kafka-merged-ids.md).

**Fix.** It goes on with the names that it has stored itself, logs the refusal, and asks again every 10 s.

**Cost.** Until it may read, it tells two such devices apart only if it has met both since its start, and may miss a loss of the topic's end.

**Test.** `NamingTest.aTaskThatMayOnlyWriteGoesOnWithTheNamesThatItKnows`
