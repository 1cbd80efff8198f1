# In a move, an addition that raced the end of its feed was lost or revived

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md). Until then: fixed.

Found by an independent check, by a model that wrote none of the product. The query stood in one cluster and not in the other.

**Cause.** Two backends' changes reached the clusters in different orders.

**Fix.** The old cluster's order counts, and each side looks at it (`CopiedChange`).

| The old cluster had | So |
| --- | --- |
| The end, then the addition | The end reads the new cluster's version, and then lists the feed in the old one. If that is empty, the end under that version reaches no copy of a later query. Otherwise it names the version before the first later copy, and ends the few others one by one. |
| The addition, then the end | If the copy came before that version, the end reaches it. If it came after, so does the addition's last look at the old cluster, which finds it ended and ends the copy. |

The last look is the same request again under the same version, which changes nothing, and is refused if any of its queries has ended.

**Fixes that were not enough.** An independent check found two faults in the first. An end that the new cluster refused as overtaken was repeated without a new look at the old one, and so ended the same query when it had been added
again; `endQuery` had always done that. And a large feed that had been added to was ended one by one, which took minutes.
Reading the new cluster's version before changing the old one settles only the first order.

**Cost.** In a move, an addition takes one more request, and `endFeed` lists the old cluster's queries. It still takes three requests for each query that is newer than one that has been added again with the same body. A copy that is ended late can have a result for a tick or so.

**Test.** `MovingQueriesTest.anAdditionThatRacesTheEndOfItsFeedLeavesTheClustersAlike`, `theEndOfAFeedThatOvertakesAnAdditionEndsItInBothClusters`, `anEndThatIsOvertakenInTheNewClusterLeavesTheSameQueryAddedAgain` and `aFeedThatIsAddedToMeanwhileIsStillEndedInOneRequest`.
