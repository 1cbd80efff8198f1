# A machine that had been frozen called timely positions early

Status: fixed.

Found by [a check of the promises](../../runs/promise-check-3.md#what-broke), by a model that wrote none of the product. A machine stood still for 3 s with both of its clocks, and refused three batches before its next heartbeat.

**Cause.** Nothing on such a machine shows the gap, so it judged by its old time.

**Fix.** `early` is said only after a round trip that began after the position arrived, and that raised no doubt of the time. The gateway's own shortcut for `early` is gone.

**Cost.** That refusal takes up to 200 ms longer. A position that stops being early meanwhile is saved.

**Tests.** `EarlyPositionsTest` and `WrongClockTest.aCheckOfTheTimePassesSoonButNeverOnAFrozenMachinesOldTime`.
