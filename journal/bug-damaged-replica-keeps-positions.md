# A closed replica's files kept positions for over five minutes

Status: fixed.

**Found by** a reading of [the privacy page](../docs/privacy.md#what-is-kept), which stated it.

**How it showed.** A replica that could not be opened kept its log for as long as that lasted. On a full disk of three that was for good.

**Cause.** Only an open replica purges its log.

**Fix.** A closed replica gets from the other voters a bound on all that it has acknowledged. Its log is deleted 100 s later, if the shard has a leader and a majority is past that bound without it (`ClosedLog`). No clock can therefore delete a last copy.
The vote stays, and the bound becomes its fence, so it [can still stand in](bug-sick-disk-then-death-stops-a-majority.md) for a server that dies.

**A wrong guess.** That damaged files which wait for an absent voter were such a case. That shard has no leader, so it is renewed, and the old generation's files go when its ticks expire. The first test missed this, since its cluster had no control log.

**Not covered.** A disk that hangs or fails may delete nothing. A replica that opens and fails by turns, as for lack of heap, begins the wait again each time.

**Cost.** A replica that was closed for over 100 s is sent the whole log.

**Tests.** `DiskErrorTest.aLogThatStaysClosedGoesOnceItsGroupHasGoneOnAndItsReplicaCanStillVote` and `damagedFilesGoOnceTheirPositionsHaveExpired`, `ClosedLogTest`.
