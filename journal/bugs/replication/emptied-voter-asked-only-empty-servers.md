# An emptied voter that its group was leaving stalled it for 15 s

Status: fixed.

**Found by** an [earlier fix](leaving-voter-took-itself-for-a-stranger.md), which left this case.

**How it showed.** A group of two voters was moving to other servers, none of which had a replica yet, when one voter's disk was emptied.

**Cause.** It asked only the servers that should hold the group whether it was a voter. They could not know, and it took that for a no.

**Fix.** If none that answers has a replica, it asks every server.

**Cost.** Those surveys begin 13 s sooner.

**Test.** `ProofTest.itAsksEveryServerIfNoneThatShouldHoldAReplicaHasOneYet`.
