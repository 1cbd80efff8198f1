# Disks that go back together pass for a power cut

Status: limit. No fix is possible from the disks alone.

**Found by** design, when [restoring in place was deleted](../../no-choice-between-histories.md).

**How it shows.** The volumes of all running servers are rolled back to one moment. The cluster goes on under the same `history`, without what it had acknowledged since, and says nothing.

**Fixed for one server.** A cluster of one that grew under a release up to 0.4.0 did the same if only its founder went back, until another server called it.
A one-server folder from those releases that no release since 0.6.0 has opened now starts only once its operator has created `DATA/raft/never-grew`. That costs one step in such an upgrade.

**Why no fix is possible.** Every byte that those servers can read is as it would be after a power cut at that moment, from which they must resume. Only a server that was not rolled back knows better. It stops, and keeps its files.

**Clients as witnesses** were worked through, and not built. A client could send back the highest version that it has seen, and a cluster that is behind it could stop. But versions rise with the time, so a restarted cluster passes it at once.
The term and index of an entry would show it, against the restarts that each ledger lists. Then any token could stop the whole cluster with a made-up entry, unless replies were signed. And the data would still be gone.

**Tests.** `FoundedOnceTest.suchAFounderDoesNotPassForTheClusterUntilItIsCalled`, and `DivergenceCheckTest.disksThatAllGoBackShowThatSomethingWasLost`, which is expected to fail.
