# A read could lose its audit line, or never get one

**Status:** fixed in part. **Found by** reading the manual.

**How it showed.** A token that filled its 1 GiB pushed out its own oldest lines. On a full or hung disk, requests went on without any.

**Cause.** The log was bounded, and never held up a request.

**Fix.** A listing or a path is answered only after its line is written, and otherwise gets 503. A token's lines are deleted only by age. Beyond its 1 GiB it writes only while over half of the disk is free.

**Rejected.** A hard stop at 1 GiB: a busy backend would reach it in days, and have no lines for the rest of the month. Folding repeated lines: a flood need only vary a parameter.

**Left.** Results, changes of queries, phones' reads and exports go on without a line, or a full disk would cut off riders, the standby and the archive. Phones' and refusals' files still drop their oldest.
A phone reads only what the line of its token allowed, and a refusal reads nothing.

**Cost.** One write for each such read; not measured. A busy token can fill half of the disk.

**Tests.** `AuditLogTest.aTokenCannotPushOutItsOwnLines` and `noRiderIsReadWhileNoLineCanBeWritten`. `noResultIsReadWithoutALine` is expected to fail.
