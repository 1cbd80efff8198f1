# The map's ages, routes and loads were false in six ways

Status: fixed.

Found by independent checks by a model that wrote none of the product.

| What it showed | Cause | Fix |
| --- | --- | --- |
| Green, for a rider who had been silent for 20 s, under a close delay of 30 s | Every age was counted from the result's tick | The banner gives the list's age, and every silence includes the delay. The rider's path has positions that no result has yet, so after 10 ticks without one the page warns. |
| "100% on time" after a failover | A result that was late before its stream was opened was not counted | It counts as `overdue`, which the map and the dashboard take as not on time |
| 35 cores on a server of four | The CPU time since the last tick was divided by one tick's length, though many had been skipped | CPU time over the last ten seconds |
| No route for any follower, on a page opened in a silence | The list was made before the rider's path had loaded, and none replaced it | Its routes are measured again when the path comes |
| A turn from before a vehicle was listed, even in a least value | A turn was dated by the leg after its corner, and the whole of a leg counted if it ended in the listing | A turn counts only if the leg before it began in the listing, and a leg counts by its share of the time. The Java client had the same fault. |
| One measure's rows under the other, after "By trail" in a silence | A rider had one held list | Each measure has its own |

**Options that lost.** Counting overdue results as `late` would page an operator for every phone that leaves a tunnel, since a server cannot tell that from a failover.
A warning after 3 ticks without a position, as for a confirmed silence, would flicker for phones that report every 1 to 5 s.

**Cost.** A turn within about 80 m of a listing's start is no longer counted. Without the right `vehicles` the page has no path, so under a close delay of 10 ticks or more it always warns.

**Tests.** `MapDelayBrowserTest`, `LoadBoardTest`, `RideEvidenceTest.nothingFromBeforeAListingCounts`, and in `MapTrailBrowserTest` the test of that name and `aPageThatIsOpenedInASilenceShowsTheRouteAndKeepsEachMeasuresRowsApart`.
