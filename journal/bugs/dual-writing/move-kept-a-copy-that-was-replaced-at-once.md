# `move` never ended a copy whose original was replaced at once

Status: obsolete. See [dual-writing-deleted](../../dual-writing-deleted.md). Until then: fixed.

Found by an independent check, by a model that wrote none of the product, as a lead. A run was killed after its first copy, and an id was then used again on the old cluster alone. Later runs were never ready.

**Cause.** A pass notes a version from before its copies, so until the next pass a copy counted as older than the old cluster's query only if it began in an earlier tick.

**Fix.** Until a move has been ready, clients change the old cluster first. So if the id stood on both, and another query now stands under it there, the copy is over.

**What is left.** A run that is killed before it has noted the ids still goes by the ticks. It then says that the id is in use on the new cluster, where it can be ended.

**Cost.** None.

**Test.** `PrecedenceTest.aCopyWhoseOriginalWasReplacedInTheSameTickIsEnded`.
