# One device's old track stopped the Kafka sink

Status: fixed, before any release. Found by an independent check by a model that wrote none of the product.

**How it showed.** One device of 10,000 sent 216,000 buffered fixes, each of another second. 19 of the next 45 ticks lacked the others' timely positions.

**Cause.** Since [only the cluster judges time](kafka-one-wrong-clock.md), each tick costs a request, and a task sends 64 at a time for ticks that are not open. Those that waited for their turn filled its room, and it stopped reading.

**Fix.** They count among the positions that are set aside. Beyond 100,000 of those, the task keeps only their offsets and reads them again later. It notes that they were never sent, or each would be `unknown` in place of `expired`.
It also has at most 256 such requests unanswered, since a client that has heard `late` makes only 320 a second. All 45 ticks were then whole.

**Cost.** Such a track still holds the offsets back, and late positions wait behind it, also those that could be carried. It got 340 dead letters a second.

**Test.** `ShipmentsTest.oneDevicesOldTrackTakesNoRoomFromThePresentAndStaysOwed`
