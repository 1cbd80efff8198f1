# Full disks emptied the vote files, and the cluster never started again

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** All three disks were full for 20 s. Most groups never had a leader again, and after a restart their replicas did not load.

**Cause.** Ratis renames the draft of its vote file into place even when the write has failed. The election's thread then ends, and leaves a candidate for ever.

**Fix.** `VoteFile` takes the place of Ratis's writer, and a failed write stops the replica until the disk works. A file that is already empty is written anew with the highest term in the log, and the replica then counts as a copy, which needs the other voters' word.
`Watchdog` reopens a candidate that has asked for no vote for 3 s, whatever the cause.

**Cost.** One more of Ratis's private fields is set.

**Tests.** `DiskErrorTest.aGroupGoesOnOnceItsVotesCanBeSavedAgain` and `foldersWithEmptyVoteFilesOpenWhole`; `StandstillTest.aCandidateWithoutAnElectionIsOpenedAgain`.
