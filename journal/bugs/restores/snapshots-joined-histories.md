# A restore of volume snapshots without one server joined two histories

Status: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** Four of five servers go back to snapshots of one moment, and take new queries. Then the fifth starts. If it had the later term, its log won and the new queries were lost.
With equal terms the two logs were spliced in silence. A server that was added after the snapshots did the same.

**Cause.** Snapshots of one moment are proof for each other. A group with proof went on in its next term, which the lost history had used too.

**Fix.** A replica that gets its proof while no replica takes part in the group leaps its term by the clock, as [after a restore of copies](terms-leapt-alike.md). A returning server then has the lower term, sets its log aside and reports the loss.
`history` stays and nothing expires, since a power cut looks the same. One bit of the term marks this kind, so that a power cut does not turn expired or damaged files into a reported loss.

A term also says as of when a shard expires what is in doubt. After a leap under a clock that was ahead, that would have been a time to come, and live positions would have gone. Such a shard now waits until that time, or for its voters.

**Fix that failed.** At first a replica asked only its own voters before it leapt. Voters that had all been added after a backup then leapt past the restored group, and acknowledged queries were lost.
Now it asks every server first, and does not leap while a leader is known.

**Cost.** After a power cut a group asks every server once, and waits up to 5 s for one that is up and silent. It writes its vote once more, and has a second election if two replicas leap at once. There is room for 262,144 elections between two leaps, not 524,288.

**Mended later.** A lost history still had the later term if it resumed [under a fast clock](lost-history-under-a-fast-clock.md), or [after the restore](lost-history-resumed-later.md).

**Tests.** `RestoreTest.whatFollowsARestoreOfSnapshotsOutlivesTheServerThatHadNone` and `aShardRestoredFromSnapshotsOutlivesTheReplicaThatItGotLater`, and `votersThatARestoreLeftBehindDoNotResumeAmongThemselves`; `RollbackTest.aTermFromAClockThatWasAheadExpiresNoLivePosition`.
