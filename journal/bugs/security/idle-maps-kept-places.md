# When traffic stopped, region maps kept a few vehicles' places on disk

Status: fixed. [old-maps](../../old-maps.md) ended what this entry calls still open.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** 400 vehicles stopped reporting. After 319 s every control checkpoint still had eight of their ids, each with its key on the curve. The manual allows a position five minutes. It did not show while other vehicles went on.

**Cause.** A region map is cut at sampled vehicles, and the control state keeps the last three maps. With no traffic no new map is drawn.

**Fixed in part.** On the wall clock, once every region has reported no paths for 20 ticks, one map that goes by the roads replaces them all.

**Still open.** Maps have no limit of age. A second check stopped 399 of 400 vehicles, and six or more were in the checkpoints 320 s later.

**Designs that lost.** Replacing an old map by one of the roads under traffic throws the balance away, and can overfill a region. Drawing it again from fresh reports moves paths for no gain every minute, as three maps are kept, and the balancer declines an even load. Cutting at values that are no vehicle's changes the stored maps, and how one point is split.

**Cost.** Traffic that returns after such a pause starts on a map by the roads, as in a new cluster.

**Tests.** `SteeringTest.onceTrafficHasStoppedNoMapIsKeptThatWasCutAtVehicles` fails without the fix. `noMapThatWasCutAtVehiclesIsKeptForFiveMinutesWhileTrafficGoesOn` is expected to fail.
