# A second founding served on after it had met the first

Status: obsolete. See [no-choice-between-histories](../../no-choice-between-histories.md).

The mechanism that this describes is gone: see [no choice between histories](../../no-choice-between-histories.md).

**Found by.** Reading, after [founding](../operations/founded-twice.md) was mended.

**How it showed.** The founder of a grown cluster is given `new-cluster` by mistake. The others return, and both sides report another history. But the founder stays ready, and acknowledges what is lost once its folder is emptied.

**Cause.** Neither side knew which should stop.

**Fix.** A server that dials says whether it has a majority and counts the one that it dials. A server comes to count only once it has been heard at that address, so the callee ran in the caller's history first.
A callee of another founding then has no majority, and stays so across restarts, by the file `raft/displaced`. The operator empties its folder, or deletes that file to keep its history. A stray server has no majority, and a cluster that adds a wrong address never counts it, so neither stops anything.

**A server of the true founding** can be stopped in the same way, but only at an address that has run in the second: a founding needs all its founders, and an added server counts only once it has been heard. That happens when the true disks are mounted again one at a time.
Nothing in the greeting tells it from the mistake. But only so many are stopped as leave the second a majority, and a server returns by itself once a majority of its own founding serves without it, and the other has not called for 5 s.
If the true cluster has since shrunk to mostly those servers, the operator deletes the file, as `problems` says.

**A fix that fell short.** At first it stayed out only until 5 s after the last such call. So it served again whenever the first history lost its majority, or was cut off from it.

**Rejected.** Letting the older founding win: one forgotten server would stop a cluster that was rightly founded again. Stopping both: any stray would stop the real cluster.

**Cost.** One more field in the greeting. Until the first history has had a majority that reaches it, the second serves, and only reports. Keeping the second takes one more step.

**Tests.** `FoundingTest.aSecondFoundingStaysOutOnceTheFirstHasCountedItsServer`, `aTrueDiskThatReturnedAmongServersFoundedByMistakeServesAgainWithTheOthers` and `aClusterThatOnlyAddsAServersAddressDoesNotStopIt`.
