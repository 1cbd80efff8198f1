# A server whose stamp was damaged accepted another graph

Status: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** After one bit of `raft/stamp` was flipped, a server started with another graph and served its positions on other roads. A score of 24,000 m became 30,000 m, and was `exact`.

**Cause.** A damaged or missing stamp counted as none, and a new one was written beside the old replicas.

**Fix.** There are two copies, and either mends the other. If both are lost, the server takes no part until one answers that has its own stamp and a replica. Servers of different graphs do not talk, so that confirms the graph. A cluster of one has nobody to ask, and refuses to start.

**Rejected.** Refusing in every cluster: a damaged disk is to be refilled without an operator.

**What the first fix left.** A copy of `raft` alone from a release up to 0.3.0 never had a stamp, and opened under any graph. That exception is deleted: such a copy has lost its stamp like any other. If every server has, one of them needs its `stamp` back, and the message says so.

**Cost.** One more small file.

**Tests.** `FlippedBitsTest.aStampStillTellsTheGraphs` and `anOnlyStampThatIsLostAdmitsNoGraph`, `aCopyOfTheReplicasAloneOpensOnlyWithItsStamp`, `SmallFilesTest.aLostStampIsWrittenAgainOnlyAtTheWordOfAServerThatHasItsOwn`.
