# `carry.late.ms` moved timely positions

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** All 15 positions that were written 250 ms before their close were saved in a later tick.

**Cause.** `Carrier` moves on 300 ms before a close, and used the same tick to say what is late.

**First fix.** Every position is sent for its own tick. Only one that comes back `late` is carried.

**It came back** before 0.7.0, when [the sink lost its state](../../kafka-without-state.md) and the setting became a name for `max.age.ms`. That takes the tick that was running at Kafka's timestamp, so with a close delay of 2 s all 15 moved again.
The test had gone with `Carrier`. The check of the release found it, by running the old case.

**Second fix.** A position counted for its own tick, or for the oldest that was open 150 ms after Kafka's timestamp, whichever was later. With only that, a carried position took the place of the next tick's own fix, 8 of 8 times, so it was sent 300 ms before that tick's close.

**Fix.** That was a third meaning under one name, and it did nothing without `LogAppendTime`. So the setting is refused, with a message that names `tailwatch.max.age.ms`, and its code is gone.

**Cost.** A connector that has the setting must be changed before it starts.

**Test.** `PlacementTest.theOldSettingForLatePositionsIsRefusedWithItsSuccessorsName`
