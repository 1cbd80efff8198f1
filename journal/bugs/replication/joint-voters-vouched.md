# Voters in the middle of a change vouched for an empty disk

Status: fixed.

**Found by** a design review, and then shown on real servers, by models that wrote none of the product.

**How it showed.** A shard moved from A, B, D to A, B, C. C and D hung as D was dropped, A and B went on, A crashed, and B lost its disk. C and D vouched for B, and 132 accepted positions were undone.

**Cause.** Witnesses were counted over the old and new voters together. What follows the change commits on the new voters alone, and two witnesses of four need not meet that majority.

**Fix.** A replica tells both sets, and each must have its own witnesses.

**Cost.** In that moment the shard waits for A.

**Tests.** `FenceTest.votersInTheMiddleOfAChangeMustVouchInEachSet`, `StandstillTest.votersThatMissedTheEndOfAChangeDoNotVouchForAnEmptyDisk`.
