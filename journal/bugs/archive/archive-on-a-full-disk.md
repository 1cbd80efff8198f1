# An archive whose disk had filled never ran again

Status: fixed.

Found by an independent check, by a model that wrote none of the product. With every file expired, each start ended with "No space left on device" and deleted nothing.

**Cause.** Expired files were deleted only after a tick had been written, or while the cluster was away.

**Fix.** Each start deletes them first. A failed write still ends the process, so that its supervisor reports it. It costs nothing.

**Test.** `ArchiveTest.expiredFilesGoBeforeAnythingIsWritten`.
