# A closed replica's files keep positions for over five minutes

Status: fixed, where the disk lets files be deleted.

**Found by** a reading of [the privacy page](../../../docs/privacy.md#what-is-kept), which stated it.

**How it shows.** A replica stays closed while its shard goes on, and no spare server takes its place, as with one full disk of three. Its log stays for as long as that lasts.

**Cause.** Only an open replica purges its log.

**A wrong guess.** That damaged files which wait for an absent voter are such a case. That shard has no leader, so it is renewed, and the old generation's files go when its ticks expire. A run on real servers showed that.

**The fix that failed.** The log was deleted after 100 s, if a majority had gone past all that it had acknowledged. But a replica without its log vouches for nobody, so it used up the one lost disk that a group survives.
An independent check then emptied another disk, and every shard was lost. Taking its vote first would only narrow that, since it gets the vote back before it has caught up.

**Fix.** A server in doubt now [gets no vote before it has caught up](../replication/empty-server-was-seated.md). So a shard's replica that has been closed, or in doubt and unfed, for 25 s is deleted once its leader says that it has no vote. The two voters then each hold all that it did.
That is when a spare server would have taken its place.

**Cost.** After a disk fault of over 25 s the replica is fed from a checkpoint, where it used to be seated at once.

**Tests.** `DiskErrorTest.aLogThatStaysClosedGoesOnceItHasNoVoteAndAnotherDiskMayThenBeLost` also empties a second disk, as the check of the failed fix did. `ProofTest.filesInDoubtGoOnceTheyHaveLongHadNoVoteButSoundOnesWaitForTheirSeat`.
