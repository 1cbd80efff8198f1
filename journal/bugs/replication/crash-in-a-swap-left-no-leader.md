# One crash while a replica moved left its shard without a leader

Status: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** During `retire-server`, a shard's leader died when only the leaving replica had the joint list of voters. Saving stopped for 31 s, until a new generation, and 50 of 200 acknowledged positions were stranded. The control group had no leader for 12 to 14 s in the same way.

**Cause.** The other old voter needed the leaver's vote, and had the shorter log. The leaver could not stand, since Ratis closes a candidate that is not in the new list. Raft needs it to stand. After three closes its sound files counted as damaged.

**Fix.** The leaver's election gets the two lists the other way round, which needs the same two majorities. A voter that knows the joint list votes for it if its log is the longer.
`Succession` chooses it only if no voter that stays has as long a log. It then finishes the change, and the others elect again.

**Rejected.** Having the leaver vote for a shorter log. It may hold the only living copy of a committed entry.

**Cost.** Two elections, and one more use of Ratis's internals. [A cut of the elected leaver](elected-leaver-blocks-elections.md) took more fixes.

**Test.** `UnfinishedSwapTest`.
