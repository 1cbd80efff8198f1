# A passing disk error let any leader erase a follower's log

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** Two disks of three failed their syncs for 4.5 s, just after their servers had deposed a leader. The old leader sent both a snapshot, both deleted their logs, and 160 of 450 accepted positions were gone.

**Cause.** A replica that failed to load once asked for a snapshot, and took one from anybody. Its files were deleted before the new ones were written. If the last sync failed, it could reopen empty under its old fence.
Cutting a damaged end off a log also removed the only sign of the damage before the doubt was saved.

**Fix.** A snapshot never replaces files that cannot be compared with it. A failure counts against the files only if the disk passes a probe, and has failed none for 10 s. After three, the replica asks the other voters for a fence, as a lost
disk does, and goes on trying to open. Only with that proof are the files moved to `replaced-group-N`, and they are deleted when the new replica has caught up. A new replica is made beside the old one and renamed into place.
A doubt is saved before a repair, and what is cut off is kept.

**Fixes that failed.** Waiting for the leader to commit an entry without the follower was dropped on paper: an idle group never would. A second check by a model found two holes in the first version. With no open replica anywhere, the
proof was over an empty set of voters, so disks that failed one sync in four set every copy aside. And a replica that had never been open was never dropped, so a disk that was full at a restart stayed full. Such a replica now goes on the word of a leader whose term a majority confirms.
It also read that files which had been set aside were deleted even if a loss was accepted meanwhile. They are now kept and reported.

**Cost.** Damaged files are rebuilt about a second later, and only while both other replicas answer. The new replica could not vote before that anyway.

**Tests.** `DiskErrorTest`; `AcknowledgementTest.aReplicaStaysWholeIfItsSuccessorCannotBeWritten` and `whatIsCutOffADamagedLogIsKeptAndTheDoubtIsSavedFirst`.
