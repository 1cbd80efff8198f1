# Disks that go back together pass for a power cut

Status: limit. No fix is possible from the disks alone.

**Found by** design, when [restoring in place was deleted](../../no-choice-between-histories.md).

**How it shows.** The volumes of all running servers are rolled back to one moment. The cluster goes on under the same `history`, without what it had acknowledged since, and says nothing.
A cluster of one that grew under an earlier release does the same if its founder is rolled back to before that, with its configuration, until another server calls it.
That is the same case: the disk and the configuration are those of a whole cluster of one, from a release up to 0.4.0, and such a folder must still open.

**Why no fix is possible.** Every byte that those servers can read is as it would be after a power cut at that moment, from which they must resume. Only a server that was not rolled back knows better. It stops, and keeps its files.

**Tests.** `TripwireTest.disksThatAllGoBackShowThatSomethingWasLost` and `FoundedOnceTest.suchAFounderDoesNotPassForTheClusterUntilItIsCalled`, expected to fail.
