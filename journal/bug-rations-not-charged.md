# Rations of conflicts took heap that nobody had reserved

Found by reading. No server was seen to run out.

**Cause.** A shard's leader keeps about 80 bytes for each token and vehicle with a recent conflict, for up to five hours. Only the number of tokens bounded that, and the account charged none of it. A server that had stopped leading never swept its rations.

**Fix.** The account charges one ration for each vehicle, on the leader, and that is their room. A token takes at most 7/8 of what the others leave, which covers a whole fleet at its limit, and may always have 256 in a shard.
A token without room gets `unavailable` for right and wrong repeats alike, for vehicles that it has no ration for. Every server sweeps, leading or not.

**Designs that lost.** Dropping old rations to make room would renew a guesser's. First come, first served would let one token turn all the others' honest repeats away. Forgetting them with the lead would renew them at each flicker of the majority.

**Cost.** About 4% fewer vehicles are admitted at a window of 60. If a fleet is over 58% of the limit, and two tokens both conflict for all of it, the later one gets `unavailable` for a part.

**Not covered.** A former leader keeps the rations that are not whole yet, beside those of the shards that it leads now.

**Test.** `GuessingTest.sendersThatConflictWithAWholeFleetKeepToTheRoomAndShutOutNoOther`.
