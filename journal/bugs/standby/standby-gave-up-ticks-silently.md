# A standby gave up ticks, and neither status nor force said so

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** A standby that [could not copy a shard](lost-route-stops-the-copies.md) showed no problem and a lag of 82 ms.

**Cause.** One that is far behind begins again at the newest tick, which ends its lag. `--force` named only the ticks after the newest that was copied or given up.

**Fix.** A server that has seen ticks given up says so until the standby has the ticks to be whole. `--force` also names the tick before which positions may be lost.

**Cost.** None.

**Test.** `SwitchSeedsTest.aStandbyThatGivesUpTicksSaysSo` and `SwitchCommandTest.clientsGoToAnotherMapAndBackAndOnWhenTheOwnerIsGone`.
