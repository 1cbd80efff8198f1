# Former voters proved a snapshot

Status: fixed.

Found by reviewing the fix for [one voter of two](one-of-two-vouched-for-itself.md), and then shown in the simulation. Of three voters one dies and is replaced, and one is moved and deletes its files.
Later the two new voters are down, the dead one returns, and the third's disk is rolled back. All three first voters answer, and two have whole files. The replica took a fence below entries that it had acknowledged.

**Cause.** When all voters answer, the proof allowed for one bad disk, and took the empty one to be it. But a dropped voter is empty with no fault, so the one bad disk can be another. The size of the group plays no part.

**Fix.** One rule replaces that for two voters: unless the answers would still do without one restarted voter, every server must answer. `problems` then names the silent servers. It had named the empty partner.

**Cost.** With a server dead, a voter's disk lost and another voter restarted, a shard waits for a new generation.

**A wrong guess.** The first fix counted every replica with a fence as sound, since both later voters would have to fail before it caught up. An independent check showed that a pause of both is enough.
The rolled-back replica then asked again, took its own word, and lowered its fence from entry 170 to 60, having acknowledged 158. So only a replica that has reached its fence counts.

**Tests.** `DisksTest` plays this order of faults and others, since 24 random seeds had let a weakened `Fence` pass. Each of these changes was tried against its seven tests:

| Change | Tests that fail |
| --- | --- |
| One witness fewer | 3 |
| No word from every server | 2 |
| The fence is the replica's own last entry | 6 |
| `Upkeep` trusts a disk that passes one probe | 1 |
| A replica's own word counts before all voters answer | None: the new rule refuses those answers too |

The simulation also runs `Upkeep`, with damaged files and failing disks, and empties disks in groups of two. Such a group has no leader until the snapshot is fetched, and `DisksTest` allows that 7 s.

One seed then found a low fence that was the model's fault. It went from four voters to three with the entry on only two of the four, which Ratis's joint consensus never does, and on which the proof rests. The model gives the entry to a majority of the old voters too.
