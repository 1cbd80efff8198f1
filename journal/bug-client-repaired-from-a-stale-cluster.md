# In a move the client undid other backends' changes, and could not leave a dead cluster

Found by an independent check, by a model that wrote none of the product. One backend's `finishMove` deleted a query that another had just added. A feed moved before its missed changes were made good. A missed `endFeed` left booked queries. After one 404, `abandonMove` needed the dead new cluster.

**Cause.** The client made good what one cluster had missed from what the other had now. That is out of date as soon as any backend has left it.

**Fix.** The client no longer repairs anything. The old cluster takes every change until it is left, so abandoning needs nothing from the new one. The new one may miss a change only until this client's subscriptions move, and they refuse to while a missed change, or a followed query or feed, still differs. `tailwatch move` makes it good.

A further check found three faults in the first version. A query that two racing changes had left only on the old cluster passed for a finished backend's end; now only a change over two ticks later does. A repeated `endQuery` found its copy by its body again; the copy's version is now kept. Going back to a release before 0.4.0 took the right stream for another's.

**Cost.** After an outage of the new cluster, `move` must be run again. After `moveSubscriptions`, changes wait for both clusters.

**Test.** `MovingQueriesTest`, and `MoveAndArchiveTest.subscriptionsMoveOnlyOnceMoveHasMadeGoodWhatTheNewClusterMissed`.
