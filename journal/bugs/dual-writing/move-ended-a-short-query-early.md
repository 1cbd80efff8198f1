# `move` ended a short query early, and blamed its client

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md). Until then: fixed.

Found by an independent check, by a model that wrote none of the product. A backend that changed both clusters ended each query half a second after adding it. `move` ended some in the new cluster a tick before the old one did, and said that a client changed only the old cluster.

**Cause.** A pass acts on what differs in two looks a second apart, but did not ask how it differed. A query whose addition was on its way in the first look, and whose end was in the second, counted.

**Fix.** It must be missing in both looks, or surplus in both.

**Cost.** None.

**Test.** `QueryCopyTest.aQueryWhoseStartAndThenEndAreOnTheirWayIsLeftToItsClient`.
