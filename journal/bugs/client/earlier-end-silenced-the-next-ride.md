# Ending an earlier ride ended the subscription to the next

Status: fixed.

Found by an independent check by a model that wrote none of the product. A subscription by id completed with no result when the id's earlier query was ended again.

**Cause.** A subscription that had yet to hear from a server took any ended query of its id for its own.

**Fix.** It does so only if that query covers its tick, or was the id's newest. Ticks alone cannot tell: a ride that is cancelled at once has the same first tick as the next.

**Cost.** One more request, only while such a subscription is opening.

**Test.** `ReusedIdTest.endingAnEarlierQueryAgainLeavesTheSubscriptionToTheNext`.
