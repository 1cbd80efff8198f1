# An export of every rider could leave no audit line

Status: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** On a reused connection, a second token's export was not recorded.

**Cause.** To spare the log a standby's polls, only a connection's first request with `since` was audited.

**Fix.** The reply decides. It has no line only if the same token gets just the changes since its last reply on that connection. Lines have `since`.

**Cost.** The first two lines of each reply are parsed again. A poll that is refused or repeated has a line.

**Tests.** `BackupCommandTest.everyExportOnOneConnectionIsAuditedUnlessItOnlyGoesOn`.
