# After the state topic was made again, results named devices by numbers

Status: obsolete. See [kafka-without-state](../../kafka-without-state.md). Until then: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** After two of seven deletions of the topic, 7 of 20 new devices were written as their hashes.

**Cause.** A reader kept its offset unless the new topic was shorter than that, and so skipped the first entries.

**Fix.** Each catching up compares the topic's id, and reads a new topic from its start. The positions sink catches up only once, so it can still miss such a name until that is written again. It needs names only to tell [two ids with one hash](kafka-merged-ids.md) apart.

**Cost.** One more connection for each task, and a description of the topic for each round of rides. It was not measured.

**Test.** `PipelineTest.aStateTopicThatIsMadeAgainIsReadFromItsStartEvenIfItIsLonger`
