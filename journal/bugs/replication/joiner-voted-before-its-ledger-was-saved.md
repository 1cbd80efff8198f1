# A new replica got its vote before its ledger said that it had caught up

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** All five servers were killed just after a shard's replica had moved, and its leader came back with an empty disk. The shard had no leader for 35 s, until a renewal, and all 50 acknowledged positions were stranded.

**Cause.** A new replica's mark is saved as `LOST`. Catching up cleared it in memory, and the ledger was saved up to half a second later. By then the replica had its vote, and the old one was dropped.
After the crash it was `LOST` again, so one lost disk counted as two. Ratis would even give the vote 32 entries short of the commit, where the mark may be `LOST` rightly.

**Fix.** A follower tells its leader that it is usable only once the cleared mark is on disk, and that save no longer waits for its turn. A joiner gets its vote only after it has said so.
The same word makes a replica ready, so no other is dropped for it, and status does not show it, any sooner. The control group runs the same code.
The mark is now also judged after each append. It could only be cleared between two writes, which a timer might never hit on a busy disk.

**The rest of the ledger,** by reading. The counter, the founding, a new generation's mark, and each doubt whose sign a repair removes are saved before they are used.
A doubt of a log that is too short is not, but losing it only makes that disk an unnoticed rollback, which a fence allows for. What was seen of other disks, and the committed index, may lag: that only delays noticing a rollback.
This fix missed [the seat that is given at once](empty-server-was-seated.md).

**Cost.** One more save of the ledger for each new replica, and a wait for it in each move. On five idle servers, three changes of zones with 12 to 15 moves each took 3.3, 5.6 and 4.5 s, against 2.9, 4.7 and 3.0 s, in one run.
A joiner that cannot write its ledger should be given up after about 20 s. No test shows that.

**Test.** `UnfinishedSwapTest.aJoinerGetsItsVoteOnlyOnceItsLedgerSaysThatItHasCaughtUp`.
