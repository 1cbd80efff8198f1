# A server with an empty disk waited for founders that had retired

Status: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** After all founders had been replaced, 3 of 12 starts on an empty disk never learnt the members. The others counted the server as up, and every group stayed at two replicas.

**Cause.** A beat leaves the list out for a peer that is up and whose last beat had it. That beat was from the previous run, and refused appends were enough to make the peer count as up again.

**Fix.** Each new connection forgets which list the peer has, until its next beat. A server also takes a group's voters from its own replica, not from the founders, until it hears the leader. Before, a later server could be ready without having caught up.

**Cost.** One list for each new connection.

**Test.** `FoundingTest.anEmptiedServerThatAnswersCallsIsStillSentTheMembers`.
