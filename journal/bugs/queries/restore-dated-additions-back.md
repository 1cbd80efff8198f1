# After a restore, an older change could undo a query that had been added with no time

Status: fixed, before any release.

**Found by.** An independent check by a model that wrote none of the product, in the fix for [an older start](older-start-revived-after-an-end-without-a-time.md).

**How it showed.** A query was added with no `as_of`, and the cluster was restored within the hour. An end that was dated before the addition then ended it.

**Cause.** Such an addition is dated by its version, less the cluster's lead. A restore raises the lead by 400 days, so the backup's additions seemed that much older.

**Fix.** A version from before the last restore is dated by the lead that it had.

**Cost.** None.

**Test.** `OrderedChangesTest.aQueryThatHasNoTimeOutlastsAnOlderEndAfterARestoreToo`.
