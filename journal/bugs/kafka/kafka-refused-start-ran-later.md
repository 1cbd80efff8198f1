# A refused Kafka start ran when it was delivered again

Status: fixed, before any release. Found by an independent check by a model that wrote none of the product.

**How it showed.** A start was a dead letter, since another feed's query had its id. That query ended. After a reset of the offsets or a worker's crash, the refused ride ran with no end to come, and the other feed's next rider was refused.

**Cause.** A start's mark is stored before the cluster is asked, and the refusal left none. Until [feeds' marks were kept apart](kafka-refused-start-cancels-an-end.md), the other feed's end hid that. A refusal as `full`, or by a 400, was undone alike.

**Fix.** All three leave the mark of [a refused time](kafka-refused-time-counted-later.md), and the dead letter waits until it is stored. The mark now also compares Kafka's timestamp, or it would refuse a new record at the same offset of a topic that is made anew.
An end that such a start had superseded was made after a 429, but not after a 400. It is now.

**Left as it is.** A refused end is tried again, since it can only end its own feed's query. An expired start may count once `ride.max.hours` is raised.
A start that is refused for a clash of 62-bit hashes [may count once the other name is forgotten](kafka-hash-refusal-undone.md). A mark would make its ride a holder of the id.

**Cost.** One state entry for each refused start. A reset of the offsets no longer retries it, so it must be written again. Its second dead letter is `invalid`, and does not say which refusal it had.

**Test.** In `RidesIntakeTest`: `aStartThatWasRefusedForItsIdStaysSoOnceThatIsFree`, `tooManyStartsWithoutRoomAreDeadLetters`, `aRefusedStartCountsOnlyIfItIsWrittenAgain`, `aDeadLetterWaitsUntilItsRefusalIsStored` and `anEndCountsThoughTheStartThatSupersedesItIsRefused`. `alsoAtTheSameOffsetOfATopicThatIsMadeAnew` guards the fix.
