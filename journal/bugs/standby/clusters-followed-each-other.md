# Two clusters followed each other, and nobody served

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** The successor was paused at the handover, and woke during `switch --to OLD --force`.

**Cause.** Force on the way back made the old cluster follow a silent successor, which erased the handover that this had yet to read.

**Fix.** A cluster follows only a successor that says it has taken over. The way back cannot be forced until it is [enlisted](second-owner-after-a-cut.md) anew.

**Cost.** A successor that is lost before that needs a restore.

**Test.** `SwitchSeedsTest.theWayBackCannotBeForcedWithoutANewEnlistment`.
