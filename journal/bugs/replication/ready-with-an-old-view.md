# A server was ready, and answered, with an old copy of the control state

Status: fixed.

**Found by** reading, and then shown on real processes.

**How it showed.** A server that ran through a restore could show a lost query, in the moment between finding the restored leader and hearing from it that its view was undone. A server whose view got no news stayed ready.

**Cause.** A read or change waits until the view has the version that the leader gave. Versions go back at a restore, so a lost view had it already. The news of the restore came by another call, which a voter held until its next entry. Readiness asked only whether the view had ever had a map.

**Fix.** A command says how far in the log its sender's view comes from. The leader refuses it if that was undone, and checks again after the commit, since a new leader may learn of the restore only then. A voter tells an undone follower at once.
A server is unready, and says so in `problems`, while its view is undone, or has had no news for 5 s though the group has a leader.

**No bug.** `MapPlanner.canJoin` does not ask about the view, but it needs the server's progress to be at the current tick. A server that has been away does no tick until its view has caught up (`Itinerary.mayBeOutdated`).

**Cost.** The message `CONTROL_PROPOSE` has changed. After all control voters were away for 5 s, the other servers can be unready for a round trip once there is a leader.

**Tests.** `ControlTest.aViewThatARestoreHasUndoneAnswersNothingBeforeItHearsOfIt` and `aViewIsLeftBehindOnlyWhileItGetsNoNews`, and `LeftBehindTest`.
