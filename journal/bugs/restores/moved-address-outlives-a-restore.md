# A server that was not restored seeks a moved server at its later address

The mechanism that this describes is gone: see [no choice between histories](../../no-choice-between-histories.md).

Status: obsolete. See [no-choice-between-histories](../../no-choice-between-histories.md). Until then: open. No fix has been tried. It came with [finding moved servers](added-server-cannot-move.md), which stays, since without it such a cluster did not start at all.

**Found by** an independent check by a model that wrote none of the product, in two runs of two.

**How it showed.** An added server was moved. An older backup was then restored with that server at its first address, on all but one founder, which started last. The founder kept the later address through a restart, and the added server never became ready. No data was lost.

**Cause,** by reading. `raft/moved-servers.json` overrides the list, whose address is never tried again. A server that starts late ignores claims, which may be a second copy's. Witnesses name only servers that have moved for them too.

**Lead.** Let witnesses name every added server that they reach, or probe the list's address too.

**Test.** `MovedClusterTest.aServerThatWasNotRestoredFindsOneThatIsBackAtItsFirstAddress` is expected to fail.
