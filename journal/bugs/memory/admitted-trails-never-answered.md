# With a long window, admitted trail queries were never answered

Status: fixed.

Found by an independent check by a model that wrote none of the product. With a window of 600 and no fault, 1,399 of 6,437 admitted trail queries were `incomplete` in every tick.

**Cause.** A region counted 23 bytes a tick for a trail, and 48 for an excluded id. Admission charged neither. And a full cluster's region got only five eighths of the charge for its own queries, which is too little for any query once the window is long.

**Fix.** `QueryRoom.ownCost` is the one formula. Admission charges it, and a region's room is never less than its share by it. The new charges are fields of the limit in each log entry, so older entries replay as they did.

**Cost.** Fewer trail queries are admitted with a window over 62, and fewer with exclusions. So a cluster that an earlier release filled with those needs more heap for a restore or a standby.

**Test.** `MemoryAccountTest.aRegionHasRoomForItsShareOfAFullClustersQueriesAndACrowdedRiderBesides`, over 128 mixes, and `FullHeapTest`.
