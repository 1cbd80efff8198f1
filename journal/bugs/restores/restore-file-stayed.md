# `restore.jsonl` stayed on servers in silence

Status: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** With the documented read-only folder, every server kept the riders that it names.

**Cause.** A failure to delete it was only logged.

**Fix.** It is in `problems` until it is gone, and the server tries again every second. `init` says to delete every copy.

**Cost.** None.

**Tests.** `BackupCommandTest.aRestoredFileThatCannotBeDeletedIsAProblemUntilItIsGone`.
