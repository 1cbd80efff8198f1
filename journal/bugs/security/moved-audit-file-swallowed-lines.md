# An audit file that was moved away swallowed later lines

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** The files were moved to another volume, as the manual advises. For up to an hour, later lines were in neither place, and no failure was counted.

**Cause.** The server kept the newest file open, and wrote on into it after it had been unlinked.

**Fix.** It opens the file for each write, and begins one with a new name if it has gone. A line that is written while `mv` is between its copy and its unlink still goes with the old file.

**Cost.** An open and a close for each listing or path, and each second for each busy token. It was not measured.

**Test.** `AuditLogTest.linesGoToANewFileOnceTheirsIsMovedAway`.
