# A closed replica's files keep positions for over five minutes

Status: open. A fix was built, and could lose saved positions.

**Found by** a reading of [the privacy page](../docs/privacy.md#what-is-kept), which states it.

**How it shows.** A replica stays closed while its shard goes on, and no spare server takes its place, as with one full disk of three. Its log stays for as long as that lasts.

**Cause.** Only an open replica purges its log.

**A wrong guess.** That damaged files which wait for an absent voter are such a case. That shard has no leader, so it is renewed, and the old generation's files go when its ticks expire. A run on real servers showed that.

**The fix that failed.** The log was deleted after 100 s, if a majority had gone past all that it had acknowledged. But a replica without its log vouches for nobody, so it used up the one lost disk that a group survives.
An independent check then emptied another disk, and every shard was lost. Taking its vote first would only narrow that, since it gets the vote back before it has caught up.

**The fix that is left to try.** Delete the log only of a replica that has no vote, and give it none until it has caught up.

**Tests.** `DiskErrorTest.aLogThatStaysClosedGoesOnceItsPositionsHaveExpired` is expected to fail. `damagedFilesGoOnceTheirPositionsHaveExpired` passes.
