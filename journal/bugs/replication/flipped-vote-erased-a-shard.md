# One flipped bit in a vote erased a shard on all its replicas

Status: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** One server started with `term=3…` for `term=1…` in a shard's `raft-meta`. Seconds later all that shard's positions were `expired`, and so was each new one, also after that disk was emptied.

**Cause.** The vote had no checksum, so the group adopted the term. One of its bits was release 0.4.0's mark for "expire as of this term's time", which every replica obeyed, with a time in 2087.

**Fix.** The vote has a CRC32C line, and one that differs by a byte from what would be written is lost: its term comes from the log, and the replica waits for proof.
The ledger lists the groups whose votes may still lack the line. Each is converted when it is first opened and is then struck off, so a crash between the two changes nothing, and a full disk stops no start.
The rules for the expiry bit are deleted.

The other small files were tried bit by bit. [The stamp](../operations/lost-stamp-admitted-any-graph.md) failed. So did `founded`, which a flip turned into another cluster's record. It now has the id twice.

**Kept.** `moved-servers.json`, `displaced` and the signs of a grown cluster of one act only on files that earlier releases left, and those folders need them.

**Cost.** A vote that is damaged before its conversion can still raise the group's term, which no longer expires anything.
A server that was away when 0.4.0 gave up waiting for a shard, and first returns under this release, stops and needs an empty folder. If 0.4.0 was stopped within 65 s of giving up, a repeat of a position that it gave up may be `late` instead of `expired` for that long.

**Tests.** `SmallFilesTest.aDamagedTermDoesNotSpread`, `FlippedBitsTest`, `MemberFileTest.noFlippedBitMakesAnotherList`. `RollbackTest.aServerThatMissedSuchAnExpiryStopsAndKeepsItsFiles` shows the cost.
