# The client ended or followed a later query in place of a `StandingQuery`

Status: fixed.

Found by an independent check, by a model that wrote none of the product. After a move, another backend's `endQuery` ended the same rider's next query. A subscription to a forgotten or moved query followed the next one.

**Cause.** A version that the client had not noted was taken for its first cluster's. Anywhere else, and after a 404, it went by the body or only the rider. A repeated addition also took the note away from the first reply.

**Fix.** No two clusters give out one version, so a query's own is asked for in any cluster. `Copies` alone says what else can be it: a query with its body, in a cluster that this client has moved to, that was
added before `finishMove` or began no later than the original. A repeat returns the same object.

**What is left.** A copy does not name its original. So the same body, [added again during the move](../dual-writing/same-body-passed-for-the-copy.md), can still pass for the copy.

**Cost.** `finishMove` reads the new cluster's version. A client that took no part in a move follows an earlier query by its id.

**Test.** `MovingQueriesTest.anotherBackendsEndAfterTheMoveLeavesTheSameRidersNextQuery`, `aSubscriptionToAForgottenQueryDoesNotFollowTheSameRidersNext` and `aRepeatedAdditionGivesTheObjectThatKeepsItsCopysVersion`.
