# Two servers that were lost during a change to five replicas stopped shards for good

Status: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** Of five servers, two died just after `set-replicas --replicas 5`. The shards that still had three replicas were never renewed, though `problems` said that they would be.

**Cause.** A new generation needed four founders, so that a majority is three disks. Three servers were left.

**Fix.** Three founders do, and a fourth voter is named that is away. A majority is still three, and that server joins like one that has lost its disk. `problems` says when even three are lacking.
The command is also [refused](../../safe-steps.md#which-operations-may-overlap) unless five servers are up.

**Rejected.** Three voters if the lost group had under five. The control leader knows that count only from gossip, and is told five during the joint change.

**Cost.** Until a fourth server has caught up, each commit waits for all three.

**Tests.** `GenerationsTest.threeServersOfFiveBeginAGenerationThatTheOthersJoinWhenTheyReturn` and `EveryPlacementTest`.
