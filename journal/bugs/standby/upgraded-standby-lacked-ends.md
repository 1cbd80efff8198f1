# A standby that was upgraded in place said `whole` without earlier ends and floors

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** A standby of 0.6.0 followed an owner of 0.7.0, and was upgraded. After the switch, a start that was older than its end was `applied`, and the ride ran for ever.

**Cause.** It had copied files without rows, and after the upgrade asked only for changes.

**Fix.** `CopyProgress` remembers whether the last file of all queries had rows. A file of changes with rows is refused unless it had, and that makes the standby not whole until it has copied all again. The file says what it has, so it works for an upgrade of either side.
Asking for all queries after every election would have needed no state, but an election during a handover would then lengthen the gap by the whole file.

**Cost.** A byte in control checkpoint 11. A standby copies all queries once after its upgrade, also from 0.7.0, which may have had the gap.

**Test.** `QueryCopyTest.aStandbyThatCopiedNoRowsIsNotWholeUntilItHasThemAll`.
