# A backlog of changes to one ride stalled every rider's results

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** Two requests each prolonged one ride 10,000 times. Another rider got 11 to 37 stale results, and a request could get 504.

**Cause.** Each replacement left an ended query, and each change listed all of its id's queries three times, in the control group and once more in the gateway. Forgetting them did the same for each.

**Fix.** A change reads only its id's newest queries, and their bytes are counted once in a command. Of the queries that never had a tick, an id keeps its oldest and those among its newest 16. The gateway reads each id once. The slowest of ten commands of 1,000 such changes took 956 ms of CPU, and now takes 14.
Keeping a sum for each id, and all its queries, lost: the backlog's end would be refused as `full`, and every read of the feed would pass over them.

**Cost.** A request for such a dropped query by its `added_version` gets 404. It had no result.

**Test.** `OrderedChangesTest.aBacklogOfOneRideAppliesWholeAndLeavesFewQueries`.
