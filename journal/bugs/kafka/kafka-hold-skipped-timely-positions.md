# With a hold, a busy sink skipped timely positions

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** With `tailwatch.hold.ms=20000` and 10,000 punctual devices, 156,217 of 500,000 positions became dead letters `late`. No fault was needed.

**Cause.** Held positions fill a task, so its reading lags, which is harmless. But `BacklogSkipper` took all that Kafka had got before the oldest open tick for useless, and passed over it.

**Fix.** It looks further back by the hold. That came with [the default hold](../../overtaken-uploads.md), which met the same fault. The check's script then saved all 400,000 positions that it counts, with no skip.

**Test.** `PositionsIntakeTest.aBacklogThatTheHoldStillHasTimeForIsReadInOrder`
