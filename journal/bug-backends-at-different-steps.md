# In a move, backends that are at different steps can mislead or refuse each other

Status: open.

Found by an independent check, by a model that wrote none of the product.

| What happens | Test in `MovingQueriesTest`, expected to fail |
| --- | --- |
| One backend has moved its subscriptions and another has not. The new cluster stands still for over 2 s, and misses the second's change. The first then gets the earlier rider's results as `exact`, until `tailwatch move` is run again. | `aBackendThatHasMovedGetsNoEarlierRiderThroughAnothersMissedChange` |
| An id that a finished backend has freed is 409 to one that has not finished. | `anIdThatAFinishedBackendHasFreedCanBeUsed` |
| A client that took no part in the move gets 404 when it ends a `StandingQuery` from before it. Ending by id works. | `aClientOfTheNewClusterAloneEndsAQueryFromBeforeTheMove` |
| A subscription that is opened on the new cluster, from a tick before its query was copied, begins at the copy's first tick. | `aSubscriptionThatIsOpenedAfterTheMoveBeginsAtItsQuerysFirstTick` |

**Cause.** Each client knows only its own step, and neither a `StandingQuery` nor a copy says where it came from.

**Fixes not made.** Requiring both clusters for every change ends the first, but a dead new cluster would then stop all new rides until somebody abandons the move. Sending a missed change later only shortens it. The likely fix is a mark in the old cluster, set by `tailwatch move` when it says Ready, after which every client waits for both. Ending an unknown `StandingQuery` by its body could end the same rider's later query, which is worse than a 404.
