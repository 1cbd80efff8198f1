# After a restore with other ticks, phones were told that their queries had ended

Status: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** The stream gave 404 for a query that stood.

**Cause.** A token named its query's first tick, which such a restore renumbers.

**Fix.** The first tick counts only for a query that has no version.

**Cost.** Such a query, from before there were versions, still needs a new token after that restore.

**Tests.** `BackupCommandTest.aPhonesTokenWorksAfterItsTicksAreRenumbered`.
