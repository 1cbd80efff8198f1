# A leader that could never give a seat back

Status: fixed.

Found by an independent check, which killed the two other servers just as a dead one was being dropped. The shard stayed on two voters for good, and the third server was never ready.

**Cause.** A Ratis leader that is elected while its log ends in a joint configuration makes a sender for every old voter, and then writes the new configuration by a path that removes none.
Adding that server again throws after the change is marked as pending, so every later change by that leader fails too.

**Fix.** Before any change of voters, the leader drops the senders of servers that are no voters.

**Test.** `DeadVoterTest.aLeaderThatWasElectedDuringTheDropGivesTheSeatBack`.
