# `RideEvidence` gave a partial count as the whole after a stale start

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** A backend subscribed 20 s into a ride. A follower of 480 m read 100 m, with no mark.

**Cause.** Only a gap between two counted ticks raised doubt.

**Fix.** Each stale result does, at once.

**Cost.** None.

**Test.** `RideEvidenceTest.soIsOneWhoseFirstResultsWereStale` and `staleAndRepeatedTicksCountNeitherWay`
