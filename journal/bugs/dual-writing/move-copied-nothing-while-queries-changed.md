# `move` copied little while queries were changing, and then blamed a client

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md). Until then: fixed.

Found by reading, and then shown on real clusters. With 10,000 queries, of which a backend ended about 20 a second in both clusters as it should, two passes copied none.
A later pass that did copy some would have ended the run with "a client still changes queries only on the old cluster".

**Cause.** The new cluster refuses a batch of 1,000 if any one of its ids has changed since the pass took its version. The other 999 were left to a later pass, where every copy counts as a client's fault.

**Fix.** A pass that is refused looks again at once, under a new version and with batches a quarter the size, down to single queries. What it copies then counts as its own.

**Not chosen.** Halving a refused batch under the same version. The version ages meanwhile, so ever more ids have changed, and after 120 ticks all are refused.

**Cost.** Up to five more looks at both clusters. The run above copies everything in about a minute, on three cores for both clusters.

**Test.** `QueryCopyTest.aQueryThatAClientIsChangingLeavesNoOtherForALaterPass`.
