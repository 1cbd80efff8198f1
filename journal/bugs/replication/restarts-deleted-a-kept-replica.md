# A server that stopped to keep its files deleted one when it was restarted

Status: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** A server met another history, and exited with 2. Restarted every 2 s, as its systemd unit does, it deleted its shard's replica after four minutes. That was the only copy of the undone positions.

**Cause.** The stop was only in memory. At each start the server followed the other history's view until it noticed again, and that view came to forget the generation.

**Fix.** It leaves `raft/other-history`, and does not start while that is there. The first start could do the same harm, so no view deletes a generation until the control group's replica here has been compared with the others.

**Rejected.** `RestartPreventExitStatus=2`. It binds no other supervisor, and a port that is still in use also gives 2.

**Cost.** After a false alarm an operator must delete the file. [The known one](woken-voter-called-a-view-undone.md) is fixed.

**Tests.** `UndoneClusterTest.aListOfMembersThatTheControlGroupHasForgottenStopsItsServer`, `GenerationsTest.aViewDeletesNothingUntilTheControlReplicaHasBeenCompared`.
