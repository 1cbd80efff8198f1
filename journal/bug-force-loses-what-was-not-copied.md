# Force loses what was not copied

**Status:** open.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** Positions and changes of queries that the old site had acknowledged were missing after `switch --force`. In a cut that is all of its lease.

**Cause.** An owner acknowledges before its standby has a copy.

**Fix.** None yet. Every acknowledgement would have to wait for the enlisted standby's commit, but a standby reads only sealed ticks.

**Test.** `SwitchSeedsTest.forceLosesNothingThatWasAcknowledged`, which is expected to fail.
