# A replica with an old list of voters refused the only possible leader

Status: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** One server grows to two, and the founder's disk is replaced. Or a shard gains a voter while another is paused, and then loses its leader. The shard never had a leader again, with all its data in place.

**Cause.** Ratis refuses a candidate that is not among the voters that the replica knows. Only a leader could bring it the newer list, and only that candidate had the log to win. Raft itself has no such rule.

**Fix.** Such a candidate gets the vote if its log is the longer, in a term that is new to the replica. The vote takes Ratis's own steps under its lock. A server that was dropped has the shorter log, and still disturbs nobody.

**Rejected.** Passing the request on in the name of a known voter: that voter could then get a second vote in the same term.

**Cost.** One more use of Ratis's internals.

**Tests.** `StandstillTest.aReplicaVotesForAVoterThatItHasNotHeardOf` and `aFounderRefilledFromBeforeTheSecondServerVotesForIt`; `AcknowledgementTest.aCandidateThatIsNoKnownVoterNeedsALongerLogAndGetsTheTermsOnlyVote`.
