# Ending a feed succeeded, and left a query whose `PUT` had just been repeated

Status: fixed.

Found by an independent check, by a model that wrote none of the product. It showed in 133 of 150 rounds, with no fault.

**Cause.** The end passed over each query that had been changed since its version, and a repeat counts as a change.

**Fix.** It passes over only those that were added since. If one of the others has been asked for again, it does nothing and is overtaken; the server or the client then tries again with a new version. Entries of earlier releases apply as they did.

**Test.** `QueryIdentityTest.aFeedsEndNeverSucceedsAndLeavesAQueryThatWasOnlyRepeated`.
