# `carry.late.ms` carried only every second position

Status: obsolete. See [kafka-without-state](../../kafka-without-state.md). Until then: fixed, before any release. Found by an independent check by a model that wrote none of the product.

**How it showed.** 100 devices reported each second, 3 s late. Every second tick had none of them, and those positions were dead letters, `conflict`.

**Cause.** Since [an earlier fix](kafka-carried-timely-positions.md), a position is carried only if the cluster calls it `late`. But its tick held the device's previous position, which had been carried there. So the answer was `conflict`, or `accepted` if the device had not moved.

**Fix.** Both answers count as late, if the tick had closed before the position was sent, and the task has carried that device into it or a later one.

**Cost.** With the setting, one more map entry for each late device. A new task does not know what its predecessor carried, so positions for those ticks may still be `conflict`.

**Test.** `PositionsIntakeTest.aLatePositionIsCarriedThoughAnEarlierOneWasCarriedIntoItsTick`
