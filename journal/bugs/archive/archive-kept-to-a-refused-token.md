# The archive kept to a refused token, though another folder had a good one

Status: fixed. Found by reading the code.

**How it showed.** Only with a mock cluster. An archive with two folders reached a cluster of one server at a learnt address, with the first folder's token. Once that was revoked, it archived nothing more.

**Cause.** `Lookout` asks the server that last answered in the way that it answered. If that failed, it asked that server in no other way, and it kept this choice for as long as no cluster answered.

**Fix.** Only the question that has just failed is left out of the round.

**Cost.** While such a server is silent, a round may wait for it twice, for 3 s each.

**Test.** `FindingClustersTest.triesAnotherFoldersTokenAtAServerThatRefusesTheOneInUse`.
