# A restarted server refused its leader for good

Status: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** A follower stood for election, and only a restarting server heard of its term before it died. That server stayed unready until something else caused an election.

**Cause.** Its fence had the higher term, so it rightly refused the leader. But it did not say why, and nobody else knew of that term.

**Fix.** It answers as Raft does, with the later term, and the leader steps down.

**Rejected.** Raising the replica's own term. That needs a write, which may fail, and Ratis declines it for a replica that is no voter yet. With this answer such a failure no longer matters.

**Cost.** One election.

**Test.** `DeadVoterTest.aVoterWhoseFenceHasALaterTermThanItsLeaderRejoins`. The simulation had missed it, because its model of Raft already told the leader.
