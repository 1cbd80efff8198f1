# Ending one feed refuses an addition to another

**Status:** open. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** After the feed `Aa` was ended, a `PUT` in the feed `BB` that named an earlier version got 412. Nothing is lost, and it succeeds with a new version.

**Cause.** `RecentChanges.keyOf` knows a feed by its name's `hashCode`, and those two names have the same.

**The fix that is left to try.** The wide key that `keyOfEnd` uses. Keys are stored in checkpoints and copied to standbys, and old entries must be refused as they were, so the commands need a new field that chooses the key.

**Test.** `DelayedChangeTest.aFeedsEndOvertakesNoAdditionToAnotherFeed` is expected to fail.
