# A replica that took itself for the sole voter led without a fence

Status: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** Soon after a cluster grew from one server, the founder was refilled from a checkpoint that named only itself. It led shards beside their real leaders, and 3,692 accepted positions were missing from its export.
A cluster of one with a damaged log served on, while `problems` said that it waited.

**Cause.** The fence is applied to votes that are sent. Ratis elects a sole voter, and the old voter of a change from one to two, without any.

**Fix.** A replica whose checkpoint is from that time opens with its elections paused, until it has reached a fence. Ratis still makes a paused replica a candidate, with no timer, so it is stepped back to follower.
A sole voter has no witness, so its fence needs an answer from every server. After `accept-loss` it reports what its ledger shows to be lost, and keeps the damaged segment.

**Rejected.** Guarding only `leads()` lets Ratis commit its own first entry. Not opening the replica would keep it from catching up. Ratis's public pause works only once the timer is running.

**Tests.** `FoundedOnceTest.aFounderRefilledFromWhenItWasTheSoleVoterDoesNotElectItself`, `DiskTrustTest.aLoneServerThatKnowsOfALossWaitsAndThenReportsIt`.
