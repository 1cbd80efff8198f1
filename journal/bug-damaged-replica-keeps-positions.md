# A damaged replica's files keep positions for over five minutes

**Status:** open. **Found by** a reading of [the privacy page](../docs/privacy.md#what-is-kept), which states it.

**How it shows.** A replica's files cannot be opened while another voter is away. Its log stays on the disk for as long as that lasts.

**Cause.** Only an open replica purges its log. Damaged files are kept until a new replica has caught up, since they may be the last copy of a saved position.

**The fix that is left to try.** Delete a shard's damaged segments once the majority's time shows that all their ticks have expired, and keep the vote and the doubt. Their age alone is not enough: time without published results does not count, and one wrong clock must not delete a last copy.

**Test.** `DiskErrorTest.damagedFilesGoOnceTheirPositionsHaveExpired` is expected to fail. Its cluster publishes no results, so a fix that waits for those must be told of them there.
