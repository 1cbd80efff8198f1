# Audit files that were dated late came out in reverse order

Status: fixed. **Found by** reading.

**How it showed.** Of the files that a server wrote before a majority confirmed its time, the newest got the oldest name. It was then the first to be pushed out.

**Cause.** `AuditFiles.dateUnconfirmed` went from the oldest file on, and counted backwards from now.

**Fix.** It begins with the newest.

**Cost.** None.

**Test.** `AuditLogTest.filesKeepTheirOrderWhenTheTimeIsConfirmed`.
