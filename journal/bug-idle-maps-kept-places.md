# When traffic stopped, region maps kept a few vehicles' places on disk

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** 400 vehicles stopped reporting. After 319 s every control checkpoint still had eight of their ids, each with its key on the curve. The manual allows a position five minutes. It did not show while other vehicles went on.

**Cause.** A region map is cut at sampled vehicles, and the control state keeps the last three maps. With no traffic no new map is drawn.

**Fix.** On the wall clock, once every region has reported no paths for 20 ticks, one map that goes by the roads replaces them all.

**Not covered.** Maps have no limit of age. Traffic that goes on, and is so even that no new map is drawn, would keep its cuts too. That was not seen. Cutting at values that are no vehicle's would change the stored maps and how one point is split.

**Cost.** Traffic that returns after such a pause starts on a map by the roads, as in a new cluster.

**Test.** `SteeringTest.onceTrafficHasStoppedNoMapIsKeptThatWasCutAtVehicles` fails without the fix.
