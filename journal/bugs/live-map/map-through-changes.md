# The live map misled after a clock step, a move, a lost right or growth

Status: fixed.

**Found by.** The first four by an independent check by a model that wrote none of the product, and the last two by reading.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| In an outage, setting the browser's clock back turned an old list green | Deadlines were times of the wall clock | They use the steady clock, plus the wall clock's steps forward, since the steady one may stop in sleep | `aStepBackOfTheBrowsersClockRevivesNoOldList` |
| After a move behind a load balancer, the page said that its query had ended | It named the old cluster's `added_version`, and took 404 for the end | If the cluster's id has changed, it follows the copy with the same id and rider, or adds its own query again | `behindALoadBalancerItFollowsOnlyItsOwnRidersCopyInANewCluster` |
| Without the right `vehicles`, a silence brought old paths back, and they stayed under a green banner | `hold` drew kept paths, which nothing then replaced | It draws none without the right | `pathsThatMayNoLongerBeReadLeaveTheMap` |
| A page could not fail over to servers that were added after it loaded | Its security policy listed the members of that moment | The policy names only their scheme | `movesToAServerThatWasAddedAfterItLoaded` |
| A page stayed on a draining server | It left only one that was slow to answer, or had no majority | It moves if another answers within a second and is not draining | `leavesAServerThatIsDraining` |
| A silent rider's old list could be another query's, with fewer vehicles | The alarm and its list are kept by rider | The list names its query when that differs. Keeping it by query would drop the alarm. | `aHeldListSaysWhenItIsAnotherQuerys` |

**Cost.** The policy no longer limits which hosts the page's scripts may call. It still runs only the server's own scripts.

The tests are in `MapTruthBrowserTest` and `MapFailoverBrowserTest`.
