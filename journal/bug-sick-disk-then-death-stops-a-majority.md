# A sick disk and then a death stopped two healthy servers of three

Status: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** One server's disk hung for 15 s, and another server died before it worked again. The two that ran waited for the dead one. Release 0.5.0 went on.

**Cause.** [A sick replica lost its vote](bug-sick-voter-stopped-a-restart.md), which [only both others can give back](bug-pause-then-death-stops-a-majority.md). It lost it because it could not vouch for a server that restarts.

**Fix.** It now can, and so keeps its vote. A process that has had a fence knows all that its replica has promised, and answers from memory while its disk hangs or its files are closed.
Ratis tells where a log ends only under a lock that a hung disk may hold. So `LogEnd` notes that before each entry is acknowledged or sent. A leader's sent entries count, since it may yet commit them on a follower's old answer.

**Rejected.** Answering from memory whenever the disk fails. A replica that is still open, as the control group's is in the reserve, must go on saying that it leads.

**Not covered.** A server that starts on a sick disk has no fence, and loses its votes as a dead one does.

**Cost.** One more read lock for each append. Its effect on speed was not measured.

**Tests.** `WaitingMajorityTest.twoOfThreeGoOnIfOneDiesBeforeAnothersDiskWorksAgain`, and `WordFromMemoryTest`, which also has an emptied and a rolled-back disk beside the sick one.
