# In the other cluster of a move, an ended ride's token reads the same rider's next query

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md). Until then: open.

Found by an independent check, by a model that wrote none of the product. It takes the same id and rider, and lasts until the token expires. No other rider's results are shown.

**Cause.** A copy has another version and first tick, so there a token goes by id and rider.

**Why it stays.** [A copy does not name its original](same-body-passed-for-the-copy.md), and may be made at any time after the token was given out. To refuse a query that was added later than the token would refuse the copy too.

**Test.** `QueryTokenTest.inTheOtherClusterOfAMoveItDoesNotReadTheSameRidersNextQuery`, which is expected to fail.
