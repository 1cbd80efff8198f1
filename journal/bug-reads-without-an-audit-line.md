# A read can lose its audit line, or never get one

**Status:** open. **Found by** reading the manual.

**How it showed.** A token that fills its 1 GiB pushes out its own oldest lines. On a full or hung disk, requests go on without any.

**Cause.** The log is bounded, and never holds up a request.

**Fix.** None yet. A bounded log must drop old lines, drop new ones, or refuse requests. Dropping new ones lets a token flood first and read afterwards. Refusing is sound, but a full disk would then cut off riders, the safety desk, the standby and the archive.
What is left to try is to refuse only listings and reads of paths, and to fold repeated lines into one with a count.

**Cost.** None.

**Tests.** `AuditLogTest.aTokenCannotPushOutItsOwnLines` and `noRiderIsReadWhileNoLineCanBeWritten`, both expected to fail.
