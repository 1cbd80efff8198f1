# A long pause and then a death stop two healthy servers of three

Status: open. Two fixes were tried, and each does more harm.

**Found by** design, with [dead voters](../../dead-voter.md), and shown on real processes by an independent check by a model that wrote none of the product.

**How it shows.** C is paused or cut off for over 8 s, and A dies before C is back. B and C never restarted, and wait for A. In a larger cluster a shard loses its generation.

**Cause.** A and B took C's vote away, so that either could restart without it. Giving it back needs both.

| Fix | Outcome |
| --- | --- |
| Leave a silent server its vote | Built. This case passes in the simulation. But once a machine has lost power, any restart of another server stops the cluster, however much later: `DeadVoterTest.eachSurvivorOfThreeRestartsWithoutTheDeadOne` fails. |
| Let B give the vote back by itself | Built in the simulation's model. This case passes, and acknowledged entries are lost. |
| Take the vote away only for a term that A and B keep renewing | Not built. It would rest saved data on clocks, and a frozen machine's stand still. |

**Why the second loses data.** Let A be only cut off. B and C go on, C falls silent again, and B restarts on a rolled-back disk. A and B then hold and hear exactly what they would after a plain restart beside a dead C, so they go on without those entries.
No rule can therefore give all three: this case, that restart, and safety from one rolled-back disk.

**What was done.** C now gets its vote with its replica's first answer, and no longer when its heartbeats have a majority again. In one run each, a death 0.2 s after C woke stopped 0.5.0, and now cost 2 s.

**Tests.** `WaitingMajorityTest.twoOfThreeGoOnIfOneDiesAsAnotherWakesFromALongPause`, expected to fail. `butIfThatOneWasOnlyCutOffARolledBackDiskLosesNothing` fails under both fixes.
