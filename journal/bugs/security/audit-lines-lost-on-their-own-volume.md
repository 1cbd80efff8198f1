# On a volume of their own, audit lines did not wait for room

Status: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** `DATA/audit` was a volume of its own, and full for 8 s. Of 100 queries that were added meanwhile, 79 never got a line.

**Cause.** `AuditRoom` looked only at the data's volume. So lines went into a buffer instead of waiting, and were dropped when its write failed.

**Fix.** It also refuses while the log's own volume has under 4 MiB free, or under a tenth if that is less.

**Left.** If something else takes that room too within one second, that second's lines are [lost in the failed write](reads-without-an-audit-line.md).

**Cost.** Up to 4 MiB of the volume stay unused.

**Test.** `AuditLogTest.aFullVolumeOfItsOwnTakesNoLineUntilItHasRoom`.
