# A resharding took back a quarter of the room, and vehicles were refused

Status: fixed.

Found by an independent check by a model that wrote none of the product. Two added servers raised the room to 101,406 vehicles. The copy that began a minute later lowered it to 74,565, and 15,611 of a fleet of 92,950 were refused. `problems` asked for more servers.

**Cause.** While the log has two layouts, both are charged. The heaps were asked only as the copy began, and only for 5% of growth.

**Fix.** A resharding begins, and goes on to its cut, only while vehicles and queries could both grow by a third beside it. Otherwise it is abandoned, and its room is free again. `problems` names it while vehicles are refused.

**Cost.** A cluster that is over about half full keeps its shards until it has more servers.

**Not covered.** From the cut until the old shards have expired, a few minutes, the room cannot be given back. `headroom` shows that, and a load that grows by over a third in that time is refused for the rest of it.

**Test.** `ReshardingTest.aCopyGivesItsRoomBackWhenTheLoadComesNearIt` and `MemoryAccountTest.aSecondLayoutNeedsAWideMarginAndIsNamedIfVehiclesAreRefused`.
