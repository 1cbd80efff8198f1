# Ending a feed reported that it had ended no query

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** The control leader died just after it had committed a feed's end. The reply was 200 with `"ended":0`, though that request had ended 50.

**Cause.** The server sent the command again to the next leader, and passed on the count of the second copy.

**Fix.** After a copy that may have committed, the reply is 504, which the client repeats. Every other command's reply is the same for each copy.
Counting the queries that were ended since the request's version lost: it includes other callers' ends.

**Cost.** One more request after such a fault.

**Test.** `ControlTest.theEndOfAFeedWhoseFirstReplyIsLostGivesNoFalseCount`.
