# Ending one feed refused an addition to another

Status: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** After the feed `Aa` was ended, a `PUT` in the feed `BB` that named an earlier version got 412. Nothing is lost, and it succeeds with a new version.

**Cause.** `RecentChanges` knew a feed by its name's `hashCode`, and those two names have the same.

**Fix.** A new entry notes only the wide key of `keyOfEnd`, and an addition looks at both. Earlier releases' entries are known by their lack of `noted`, and note the short key as they did.

**Cost.** One MD5 for each feed of an addition, which was not measured.

**Test.** `DelayedChangeTest.aFeedsEndOvertakesNoAdditionToAnotherFeed` and `butThatOfRelease050StillDoesWhenItsLogIsReplayed`.
