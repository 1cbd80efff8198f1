# In a move, backends that are at different steps can refuse each other, or skip old ticks

Status: open.

Found by an independent check, by a model that wrote none of the product.

| What happens | Test in `MovingQueriesTest`, expected to fail |
| --- | --- |
| An addition that races another backend's end of its feed can stand in one cluster and not in the other. A client that follows the query or feed then refuses to move; for one that does not, the query is lost or revived at the move. | `anAdditionThatRacesTheEndOfItsFeedLeavesTheClustersAlike` |
| An id that a finished backend has freed is 409 to one that has not finished. | `anIdThatAFinishedBackendHasFreedCanBeUsed` |
| A client that took no part in the move gets 404 when it ends a `StandingQuery` from before it. Ending by id works. | `aClientOfTheNewClusterAloneEndsAQueryFromBeforeTheMove` |
| A subscription that is opened on the new cluster, from a tick before its query was copied, begins at the copy's first tick. | `aSubscriptionThatIsOpenedAfterTheMoveBeginsAtItsQuerysFirstTick` |

**Cause.** Nothing orders two backends' changes across the clusters. Each client knows only its own step, and neither a `StandingQuery` nor a copy says where it came from.

**Fixes not made.** Reading the new cluster's version before changing the old one settles only one of the race's two orders. Ending an unknown `StandingQuery` by its body could end the same rider's later query, which is worse than a 404.
