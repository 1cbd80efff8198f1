# A voter that woke from a pause could call a valid view undone

Status: fixed.

**Found by** reading, in [an earlier fix](hung-voter-called-a-view-undone.md), and shown on real replicas. It has not been seen on separate processes.

**How it showed.** A voter was paused while the others restarted and their term leapt. It woke, read its old leader's heartbeat from its socket, and took the new term for another history's. That stops a server.

**Cause.** One message was taken as proof that the old leader still worked.

**Fix.** That must be seen for 4.5 s in which the process ran, and in one term. What has waited in a socket makes a leader seem present for only 1.5 s.

**Cost.** A view from another history with a later term is found out 4.5 s later or more. It takes no news meanwhile.

**Tests.** `HungVoterTest`, `SuspicionTest`.
