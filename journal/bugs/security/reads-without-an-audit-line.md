# A read could lose its audit line, or never get one

Status: partly fixed. **Found by** reading the manual.

**How it showed.** A token that filled its 1 GiB pushed out its own oldest lines. On a full or hung disk, requests went on without any.

**Cause.** The log was bounded, and never held up a request.

**Fix.** A listing or a path is answered only after its line is written, and otherwise gets 503. A token's lines are deleted only by age. Beyond its 1 GiB it writes only while over half of the disk is free.

A line that finds no room now waits in memory, and is written once there is some. Each token has 1 MiB for that, or about 6,000 lines.

**The second fix.** Lines lay in a buffer for up to a second, so a crash or one failed write lost them all. The buffer is gone: each line goes to the system at once, and one that fails waits with the others.
Lines that are dropped all the same are counted for each token, and the log later says how many and when. So a gap no longer passes for a quiet time.

**Rejected.** A file set aside beforehand, reasoned and not built: it is more finite room, which a token can fill, and does nothing for a hung disk. Opening a stream only after its line is written, likewise: a slow disk would then hold up every resume after a failover. A hard stop at 1 GiB: a busy backend would reach it in days, and have no lines for the rest of the month. Folding repeated lines: a flood need only vary a parameter.

**Left.** Results, changes of queries, phones' reads and exports go on before their line is written. It is lost past that 1 MiB, or in a restart while it waits.
Refusing them would break the promises: disks fill alike on all servers, so riders would lose their results, and the archive positions that cannot be replaced. With finite room, one of the two must give way.
Phones' and refusals' files still drop their oldest.
A phone reads only what the line of its token allowed, and a refusal reads nothing.

**Cost.** One write for each line, on the log's own thread: 6 to 10 µs of CPU in a loop of those calls. A busy token can fill half of the disk. The waiting lines are not in the memory account.

**Tests.** `AuditLogTest.aTokenCannotPushOutItsOwnLines`, `aLineThatFoundNoRoomIsWrittenOnceThereIsSome`, `aLineIsInItsFileAtOnceSoThatACrashKeepsIt`, `everyRequestHasALineOrIsCountedInAGap` and `noRiderIsReadWhileNoLineCanBeWritten`. `noResultIsReadWithoutALine` is expected to fail.
