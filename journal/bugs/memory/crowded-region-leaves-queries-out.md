# A region with several times its share of the queries leaves some out

Status: partly fixed.

**Found by** design. It is the price of [giving each region one room](../../the-peak.md).

**How it shows.** In a nearly full cluster most queries have one rider, or riders in one region. That region answers as many as fit its room, and the rest are `incomplete` while the others have room to spare. No answer is wrong.

**Cause.** A query is matched where its rider's path is, and admission counts on the queries being spread.

**Fix.** No cut can spread one rider's queries. So every region has room for its even share and for one crowded rider besides, and admission refuses a rider's queries beyond that with 429.
`RiderLoads` is a count-min sketch in the table, since counting a rider's queries for each new one would stall the control group once there are many.

**Cost.** On three or more servers one rider has at least 19,000 queries with k = 10 for each GB of heap. Each change of a query updates two paths of a small trie.

**What is left.** Many riders in one region are spread only by the balancer, which goes by their CPU and needs a new map. Admission cannot know where a rider will be. Charging each region for every query would admit no more on forty servers than on five, and handing a surplus to another region was not built.

**Test.** `CrowdedRiderTest`, and `MemoryAccountTest.aRegionHasRoomForItsShareOfAFullClustersQueriesAndACrowdedRiderBesides`. `CrowdedRegionTest.soAreThoseOfOneRider`, expected to fail, crowds a region that has neither admission nor a balancer.
