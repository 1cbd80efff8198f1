# A read could lose its audit line, or never get one

Status: partly fixed. **Found by** reading the manual.

**How it showed.** A token that filled its 1 GiB pushed out its own oldest lines. On a full or hung disk, requests went on without any.

**Cause.** The log was bounded, and never held up a request.

**Fix.** A listing or a path is answered only after its line is written, and otherwise gets 503. A token's lines are deleted only by age. Beyond its 1 GiB it writes only while over half of the disk is free.

A line that finds no room now waits in memory, and is written once there is some. Each token has 1 MiB for that, or about 6,000 lines.

**Rejected.** A hard stop at 1 GiB: a busy backend would reach it in days, and have no lines for the rest of the month. Folding repeated lines: a flood need only vary a parameter.

**Left.** Results, changes of queries, phones' reads and exports go on before their line is written. It is lost past that 1 MiB, in a restart, or if the write itself fails.
Refusing them would break the promises: disks fill alike on all servers, so riders would lose their results, and the archive positions that cannot be replaced. With finite room, one of the two must give way.
Phones' and refusals' files still drop their oldest.
A phone reads only what the line of its token allowed, and a refusal reads nothing.

**Cost.** One write for each such read; not measured. A busy token can fill half of the disk. The waiting lines are not in the memory account.

**Tests.** `AuditLogTest.aTokenCannotPushOutItsOwnLines`, `aLineThatFoundNoRoomIsWrittenOnceThereIsSome` and `noRiderIsReadWhileNoLineCanBeWritten`. `noResultIsReadWithoutALine` is expected to fail.
