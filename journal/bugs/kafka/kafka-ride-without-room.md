# One ride too many stopped all starts and ends from Kafka

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** Five starts beyond the cluster's room left 8,800 ended rides running. The task said `RUNNING`, and logged nothing.

**Cause.** `put` waited for every start, and the client repeated a 429 for ten years. The ends that would free the room lay behind.

**Fix.** Each change is one attempt. A start that gets 429 waits aside, holds its offset back, and is logged. Beyond 10,000 of them it is a dead letter, `full`. Throwing `RetriableException` would not have done, since Connect then repeats the same batch.

**Cost.** None known.

**Test.** `RidesIntakeTest.aStartWithoutRoomHoldsBackItsOffsetAndNothingElse` and `tooManyStartsWithoutRoomAreDeadLetters`
