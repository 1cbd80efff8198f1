# Two devices whose ids have one hash became one vehicle

Status: fixed. Found by a model that wrote none of the product, reading the code and the journal.

**How it showed.** `car-0bf78e0e51069037` and `car-20d67af0a5be8ee3` are such a pair. A search on four cores found it within minutes, so whoever can choose two ids can make one. By chance it happens to one fleet in 900 with 100 million ids.

**Cause.** An id is 62 bits of its text's SHA-256.

**Fix.** Another hash would change every stored id, so the second device is refused instead, as `invalid`. Each sink task reads the names in the state topic, and keeps 48 more bits of each one's hash in `Holders`.
Rides had the same fault. The rides sink now refuses a ride with another's hash, or whose rider has one, and drops such a device from `exclude`.

If both names have been stored, the lesser of those bits wins. The topic's order cannot decide, since compaction changes it, and tasks would then disagree for good.

**What is left.** A task cannot refuse before it has read the first name. That takes a moment if two tasks meet the two at once. After its start a task waits 2 s for the topic, and reads the rest beside its work.
Waiting for all would lose the whole fleet's positions at each start: a week of 50,000 rides at a time, of 15 minutes each, is over 100 million entries. Two rides that reach two tasks at the same moment also pass.

That wait was built: a task read to the topic's end before it stored a name. The open test then passed. But with 10 million entries in a real broker, a restarted task first committed positions after 29 s in place of 3.4 s, in one run each. It was undone.

**Cost.** Up to 2 s at a task's start, and about 64 MB in each task for 2 million devices. The plugin has one more library. [The figures](kafka-skipped-records.md) include the second hash of each position.

**How it ended.** [The connectors now keep no state](../../kafka-without-state.md). Each position carries its name to its shard's leader, where the two meet, and the later is refused.

**Test.** `PipelineTest.theSecondOfTwoDevicesWithOneHashIsADeadLetterWhicheverTaskReadsIt`
