# After the Kafka state topic lost its end, results had wrong keys

Status: obsolete. See [kafka-without-state](../../kafka-without-state.md). Until then: fixed. Found by a model that wrote none of the product, testing the real system.

**How it showed.** A broker lost the topic's last 20 entries, as in a power cut. Ten later rides' first results were keyed by their hashes.

**Cause.** A reader whose position lay beyond the end read nothing, and no sink wrote the lost entries again.

**Fix.** Such a reader begins again. Each sink reads its last entry back every 5 s, and writes its names or marks again if that is gone. Watching for a write's offset to fall is not enough, since another task may have filled the gap. Until then a source that starts anew has only digits for a lost name.

**Cost.** One more consumer for each sink task.

**Test.** `PipelineTest.aStateTopicThatHasLostItsEndIsNoticedAndReadAgain`, and `PositionsIntakeTest.aNameThatKafkaHasLostIsWrittenAgain`
