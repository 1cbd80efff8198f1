# Rations of conflicts take heap that nobody has reserved

Status: fixed.

Found by reading. No server was seen to run out.

**Cause.** A shard's leader keeps about 80 bytes for each token and vehicle with a recent conflict, for up to five hours. Only the number of tokens bounds that, and the account charged none of it. A server that had stopped leading never swept its rations.

**The first step.** The account charges one ration for each vehicle, on the leader, which covers a fleet that one token reports. Every server sweeps, leading or not.

**The fix that failed.** A token could take at most 7/8 of the rations that the others left. That [withheld honest repeats](../security/one-token-withheld-anothers-repeats.md), and was undone.

**Designs that lost.**
- Dropping old rations to make room renews a guesser's. Forgetting them with the lead renews them at each flicker of the majority.
- Room that is kept for each vehicle's own token needs the leader to know that token. The log does not store senders, so to a new leader an honest resend looks like a stranger's guess. And any token can be the first in a tick.
- One ration for all of a token's vehicles that have no room either starves a fleet that reports twice a tick, or lets that many guesses go to one vehicle.
- Charging a fleet's rations for each token would be right, but tokens are added while the memory is full, and a cluster with a token for each source would lose most of its room.

**Cost.** About 4% fewer vehicles are admitted at a window of 60.

**The fix.** A leader keeps no more accounts than it is charged for. Past that, it folds the lighter half of one sender's accounts into that sender's *floor*: one account that has spent as much as any of them, and from which
its vehicles without an account start. This is the Space-Saving idea. It takes the greatest debt and not the sum, so a fleet that conflicts once costs its token one conflict. No ration is renewed, and no token pays for another.
The sender that gives way is the one with the most accounts for vehicles that it has had nothing accepted for, so a fleet's own token keeps its accounts from its second tick on. A server that does not lead keeps 1,024.

Ranges of vehicles for each token would bound it too, but need a setting, and are safe only once someone has set it. Accounts shared by a hash let a guesser's own vehicles pass its guesses off as a device's.

**Its cost.** A token that conflicts for more vehicles than there is room for reaches its limit sooner, for all of them.

**Test.** `ConflictRationTest`: ten tokens conflict for a whole fleet in each of 150 ticks. The accounts keep to their room, and the fleet's token, which reports twice a tick, has nothing withheld.

`FullRegionTest`'s case on the manual clock got 5% more heap after the charge, since 12 of its 600 vehicles were refused. It now also asserts that all are admitted.
