# Moving the audit folder lost each token's next lines

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** After `mv DATA/audit`, 10 of 20 added queries had no line in either place.

**Cause.** The [fix for a moved file](moved-audit-file-swallowed-lines.md) began a new file, but not a new folder. The write failed, and its lines were dropped.

**Fix.** It makes the folder too.

**Cost.** None.

**Test.** `AuditLogTest.linesGoToANewFolderOnceTheirsIsMovedAway`
