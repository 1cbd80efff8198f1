# A refused token or certificate, or a proxy's 413, failed a running Kafka task for good

Status: fixed.

Found by reading the manual, which stated it as a limit.

**Cause.** A task took 401, 403, 413 and an untrusted certificate for wrong settings. But a bad file of tokens or a proxy's rule is soon undone, and Connect restarts no task.

**Fix.** A task that has had an answer outwaits them, and logs why. It still fails if it is refused from the start, or if the API says that its token lacks a right. The client [divides a request](../client/calls-not-divided-by-bytes.md) that gets 413.

**Cost.** A task whose token has been removed shows as `RUNNING`, with a warning every 10 s. One that starts again during such a fault still fails.

**Test.** `ShipmentsTest.aRefusalThatTheServersOrAProxyMayTakeBackIsOutwaited`. `RidesIntakeTest.aRefusedTokenFailsTheTask` now starts its task after the refusals have begun.
