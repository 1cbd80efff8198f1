# An open stream was closed as an idle connection

Status: fixed.

Found by `CrowdTest.idleConnectionsGiveWayToNewOnesAndStreamsDoNot`, which failed once on an overloaded machine.

**Cause.** The listener marked a new connection as idle after it had handed it to an event loop. If that loop read the request first, the mark stayed for the stream's life, and the stream was the first to go at the limit of connections.

**Fix.** The listener marks it before the handover. That costs nothing.

**Test.** `CrowdTest.aStreamThatOpensBeforeTheListenerGoesOnIsNotIdle`, which fails with the old order.
