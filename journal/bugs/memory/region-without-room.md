# An admitted fleet in one district ran the servers out of heap, one after another

Status: fixed.

Found by an independent check by a model that wrote none of the product. Seven servers of 640 MB took 90% of the vehicles that they admit, all in one corner of the map. Four died. The manual also allowed a death after a
greater loss than planned, or with a smaller heap than before, which has the same cause.

**Cause.** The account assumed that no region holds over 1.25 times an even share, and nothing enforced it. The rent on paths acts on reports, which a region makes only once it holds them.
The first map shares out the roads, so one region got the whole fleet. It died before reporting, the recovery went by the roads again, and the next heir died too.

**Fix.**

- Each reply of a shard starts with its count of paths, and a request says how many it may bring. A region adds the counts up before it decodes anything.
- It compares slots, not paths, with its room: a removed path keeps its slot for two cycles, and a store never shrinks. If only such slots are in the way, the region is read afresh.
- A region that still has no room gives up the tick and announces that. The control leader then has the shards count their paths along the curve, and commits a map that fills each server's room alike.
- The balancer plans no move past 85% of a room, and passes on what an heir cannot hold. Otherwise it would undo that map with the next one.

| Rejected | Why |
| --- | --- |
| The account's share as the limit | It assumes the smallest heap and a full cluster. Regions would refuse paths that their heaps hold easily. |
| The full region reports its counts | It knows only its own part, and the others' reports may be missing or old. The shards know all of it exactly. |
| Counting before every recovery | It adds a round trip and a sort to each crash, for a rare case. |

**Cost.** A few bytes in each request and reply. The room is reckoned for paths that all leap, so after a greater loss results can be missing where the heap would just have held.
A heap that is too small for the replicas themselves still runs out.

**Tests.** `FullRegionTest`, and `BalancerTest.noServerIsGivenMorePathsThanItsRoomByAMoveOrALoss`.
