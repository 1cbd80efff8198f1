# `incident` refused ticks that a successor had held

Status: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** A successor waited 36 ticks for the old cluster's last tick, and saved positions meanwhile. `incident` said that no shard had been running in those ticks.

**Cause.** They were sealed together, and so marked as a leap. The archive took every leap for a stop.

**Fix.** A stop is a run of leapt ticks in which no shard has a position. The rest of a leap that has one stays in doubt, since those ticks were open at the stop.

**Cost.** Positions may come two ticks early, so a rollback shows only if it spans that much more than 2 s. Held ticks are still refused, except with `--partial`, if the whole fleet was silent for over 2 s among them.

**Test.** `KeepingEvidenceTest.ticksThatTookPositionsWereNoStopUnlessOneFollowsThem`.
