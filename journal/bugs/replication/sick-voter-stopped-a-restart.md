# With one full disk of three, a restart of another server stopped the cluster

Status: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** One server's disk filled, and the other two served. One of those was restarted, and no group had a leader until the full disk had room. A hung disk did the same. With the sick server dead, service returned in 6 s.

**Cause.** A restarted replica needs the word of both other voters, so a group [takes a dead one's vote away](../../dead-voter.md). It went by heartbeats, which a server sends whatever state its disk is in.

**Fix.** A leader calls each replica about once a second (`RollCall`). A replica answers on the thread that would give its word, if it could give it and its disk neither fails nor has hung for 2 s. After 8 s without an answer it loses its vote, and it is seated or fed only when it answers.
Heartbeats still shorten the wait for a replica that does not answer.

**Rejected.** Going by appends. A replica that waits for proof refuses them and is a good witness, and an idle one on a hung disk takes them until its next vote. Going by whether it keeps up would drop one that replays its log.

**Cost.** If another server dies while the disk is sick, the group now [waits for it even once the disk works](sick-disk-then-death-stops-a-majority.md).
There is one small call a second for each follower; its effect on speed was not measured. A restart within about 10 s of the sickness still waits, as it does beside a server that has just fallen silent.

**Tests.** `DeadVoterTest.aVoterWhoseDiskFailsHoldsUpNoRestartAndIsSeatedWhenItWorksAgain`, `MovesTest`, and the simulation's `SickVoterTest`, which has each lasting sickness with a restart.
