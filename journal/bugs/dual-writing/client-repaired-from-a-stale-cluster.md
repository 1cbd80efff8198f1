# In a move the client undid other backends' changes, and could not leave a dead cluster

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md).

Found by an independent check, by a model that wrote none of the product. One backend's `finishMove` deleted a query that another had just added. A feed moved before its missed changes were made good. A missed `endFeed` left booked queries. After one 404, `abandonMove` needed the dead new cluster.

**Cause.** The client made good what one cluster had missed from what the other had now. That is out of date as soon as any backend has left it.

**Fix.** The client no longer repairs anything. A change succeeds only once both clusters have it, the old one first, so abandoning needs nothing from the new one. Subscriptions refuse to move while a followed query or feed differs, as after a change that failed. `tailwatch move` makes that good.

The first version let the new cluster miss a change until this client's own subscriptions moved, which kept the promise that its failure holds a change up for 2 s at most. But another backend may have moved already. An independent check showed it getting the earlier rider's results as `exact`, and so did a run under load on starved cores.

A further check found three more faults in it. A query that two racing changes had left only on the old cluster passed for a finished backend's end; now only a change over two ticks later does. A repeated `endQuery` found its copy by its body again; the copy's version is now kept. Going back to a release before 0.4.0 took the right stream for another's.

**Cost.** While the new cluster is away, changes of queries wait, though they are in effect on the old one, until it is back or `abandonMove` is called. A mark in the old cluster, set when `move` says Ready, could limit that to the last two steps.

**Test.** `MovingQueriesTest`, and `MoveAndArchiveTest.subscriptionsMoveOnlyOnceMoveHasMadeGoodWhatTheNewClusterMissed`.
