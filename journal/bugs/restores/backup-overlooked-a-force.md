# A backup of a forced standby's folders lacked its own changes

Status: obsolete. See [no-force](../../no-force.md). Until then: fixed.

**Found by.** An independent check by a model that wrote none of the product, by reading.

**How it showed.** The log of a standby that was forced before its first checkpoint replayed as if it still followed. So `backup --data` had no change made after the force.

**Cause.** The replay began as a restored cluster, which cannot be enlisted or forced.

**Fix.** It goes on as a standby from the first entry that names a source.

**Cost.** None.

**Test.** `StoppedControlTest.aStandbyThatWasForcedHasItsOwnChangesToo`.
