# After a forced switch, `incident` gave the other site's results

Status: obsolete. See [no-force](../../no-force.md). Until then: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** Once the old site had stood down, the follower that it had shown a rider could no longer be read, even with `--history 1`.

**Cause.** A cluster that yields names a limit in the past, and its history was cut off there.

**Fix.** A history ends with the last tick that its cluster fixed, or that its files show. The ticks from the limit until then need `--history`.

**Cost.** A site that has stood down gives no positions beyond its limit. An archive that lagged reports those as missed.

**Tests.** `KeepingEvidenceTest.keepsWhatAnOldSiteServedBeforeItStoodDown`.
