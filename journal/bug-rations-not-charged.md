# Rations of conflicts take heap that nobody has reserved

Status: open, for vehicles that several tokens conflict for.

Found by reading. No server was seen to run out.

**Cause.** A shard's leader keeps about 80 bytes for each token and vehicle with a recent conflict, for up to five hours. Only the number of tokens bounds that, and the account charged none of it. A server that had stopped leading never swept its rations.

**Fixed in part.** The account charges one ration for each vehicle, on the leader, which covers a fleet that one token reports. Every server sweeps, leading or not.

**The fix that failed.** A token could take at most 7/8 of the rations that the others left. That [withheld honest repeats](bug-one-token-withheld-anothers-repeats.md), and was undone.

**Designs that lost.**
- Dropping old rations to make room renews a guesser's. Forgetting them with the lead renews them at each flicker of the majority.
- Room that is kept for each vehicle's own token needs the leader to know that token. The log does not store senders, so to a new leader an honest resend looks like a stranger's guess. And any token can be the first in a tick.
- One ration for all of a token's vehicles that have no room either starves a fleet that reports twice a tick, or lets that many guesses go to one vehicle.
- Charging a fleet's rations for each token would be right, but tokens are added while the memory is full, and a cluster with a token for each source would lose most of its room.

**Cost.** About 4% fewer vehicles are admitted at a window of 60.

**Still open.** Each further token that conflicts for a whole fleet takes 80 bytes a vehicle that are not charged. Enough of them can run a leader's heap out; it exits and keeps its files. A former leader also keeps the rations that are not whole yet.

**Test.** `GuessingTest.rationsKeepToTheMemoryThatIsCharged` is expected to fail.

`FullRegionTest`'s case on the manual clock got 5% more heap after the charge, since 12 of its 600 vehicles were refused. It now also asserts that all are admitted.
