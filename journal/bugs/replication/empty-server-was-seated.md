# A server with no replica was seated at once, and one lost disk then stopped the group

Status: fixed. Found by an independent check by a model that wrote none of the product, while it tried [the fix for joiners](joiner-voted-before-its-ledger-was-saved.md). 0.5.0 has it too.

**How it showed.** One server of three died, and its replacement started 10 s after `add-server`. The control leader gave it the free seat, died within 0.2 s, and came back with an empty disk. Every server ran, but control never had a leader again.
In a shard the same cost a renewal, and once stranded all 50 acknowledged positions.

**Cause.** [A free seat](../../dead-voter.md) went at once to any wanted server that had been dead lately, and among three servers to any at all. One without a replica counts as a lost disk until it has caught up, so the leader's was the second. The two earlier voters would have survived it.

**Fix.** The answer to a roll call says whether the replica is in no doubt, also on disk. Only such a server is seated at once. Any other is fed first, like a new replica.

**What the first fix got wrong.** Another independent check found both.

- It asked only the ledger, which does not know of damaged or missing files. The replica's own status now counts too.
- A disk with no room for one more replica is never fed, so a server that came back from a copy onto one left its shards with two voters for good. Such a server was then seated at once again, which brought the bug back for it.

**The last fix.** No server in doubt is seated at once. The roll call also says whether it has files, which have their room already, so it is fed on a tight disk. One with no files there, or on a disk that is short, waits for room, and `problems` names its disk.

**Cost.** A server that returns empty or from a copy votes only once it has caught up, which for a city's shard takes about half a minute. Until then the group stops if one of the other two does.

**Test.** `DeadVoterTest.oneThatReturnsEmptyIsFedFirstSoThatAnotherDiskMayBeLostMeanwhile`, and `MovesTest.oneThatIsNotSoundIsNeverSeatedAtOnceAndIsFedIfItFits`.
