# After a restore, a group's term could be one that it had used before

Status: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** Two servers were restored with `accept-loss`. When the third returned, Raft took two logs for one, or let the old one win: data from after the restore was lost, and nothing was reported.
In a larger cluster, servers that had run on never believed the shard's new leader, whose term was below one that they remembered.

**Cause.** A restart without proof added 1,000 to the highest term in sight. The forgotten history could have leapt from the same base, or further.

**Fix.** The new term is made from the majority's time, with room for 524,288 elections in the bits below. A restore from copies leaps too.

`accept-loss` also stayed in force until someone deleted it, and so excused any later loss. The server now deletes it as it reads it, and it holds for each group only until that group works.
A replica that went on without proof vouches for no other until its group has committed again. `history` in the status names the founding and the last such break.

**Cost.** Terms are large numbers. A server that restarts before its groups have resumed needs the file again.

**Tests.** `RestoreTest`, `FenceTest.aLeapClearsEveryEarlierOneAndKeepsItsKindThroughElections`.
