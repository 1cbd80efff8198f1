# A refused `EventSource` was audited as a stream that had started

Status: fixed.

**Found by.** Reading.

**Cause.** A browser's `EventSource` is told to try later with status 200, and the audit log went by the status.

**Fix.** The log goes by the refusal, if there was one.

**Cost.** None.

**Test.** `AuditLogTest.anEventSourceThatIsToldToTryLaterHasStartedNoStream`.
