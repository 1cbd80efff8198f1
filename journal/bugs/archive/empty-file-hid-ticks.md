# An empty file hid ticks that the archive had

Status: fixed. **Found by** reading, after an independent check saw `incident` exit with 2 once after a full disk. It is not known to be the cause of that.

**How it showed.** A full disk leaves a file with no whole frame. If that is in the middle of a hole, and the hole is later filled from its start, `incident` says that the ticks from the empty file on are missing.

**Cause.** A reader looks for a tick only in the last file that begins at or before it.

**Fix.** A writer that passes such a file's tick deletes it.

**Cost.** One system call for each frame; not measured.

**Tests.** `KeepingEvidenceTest.anEmptyFileThatAFullDiskLeftHidesNoTicks`.
