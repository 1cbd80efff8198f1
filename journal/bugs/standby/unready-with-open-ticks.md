# The old cluster was unready while its last ticks were open

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** A sender that went by `/readyz` lost T − 4 to T − 1, with a close delay of 5 s.

**Cause.** Readiness went by the current tick.

**Fix.** It goes by the oldest open tick.

**Cost.** Both clusters are ready for one more close delay, in which the old one refuses new ticks with 503.

**Test.** `OwnershipApiTest.theOldClusterKeepsItsOwnTicksAndNoMore`.
