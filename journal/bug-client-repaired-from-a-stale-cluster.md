# In a move the client undid other backends' changes, and could not leave a dead cluster

Found by an independent check, by a model that wrote none of the product. One backend's `finishMove` deleted a query that another had just added. A feed moved before its missed changes were made good. A missed `endFeed` left booked queries. After one 404, `abandonMove` needed the dead new cluster.

**Cause.** The client made good what one cluster had missed from what the other had now. That is out of date as soon as any backend has left it.

**Fix.** The client no longer repairs anything. The old cluster takes every change until it is left, so abandoning needs nothing from the new one. The new one may miss a change only until this client's subscriptions move, and they refuse to while a missed change, or a followed query or feed, still differs. `tailwatch move` makes it good.

Requiring both clusters for every change would be simpler still, but a dead new cluster would then stop all new rides.

**Cost.** After an outage of the new cluster, `move` must be run again. After `moveSubscriptions`, changes wait for both clusters.

**Test.** `MovingQueriesTest`, and `MoveAndArchiveTest.subscriptionsMoveOnlyOnceMoveHasMadeGoodWhatTheNewClusterMissed`.
