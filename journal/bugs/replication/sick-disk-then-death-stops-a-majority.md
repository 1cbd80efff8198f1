# A sick disk and then a death stop two healthy servers of three

Status: open. A fix was built, and did more harm.

**Found by** an independent check by a model that wrote none of the product.

**How it shows.** One server's disk hangs for 15 s, and another server dies before it works again. The two that run wait for the dead one. Release 0.5.0 went on.

**Cause.** [A sick replica loses its vote](sick-voter-stopped-a-restart.md), which [only both others can give back](pause-then-death-stops-a-majority.md).

**The fix that failed.** A sick server gave its word from memory, on a thread that no disk holds up, and kept its vote. On real servers this case then cost 0.2 s, and a restart beside a full disk 2 s.
But that word ends with its process. With one disk full, a power cut or a restart of all stopped the cluster, for as long as the disk stayed sick. Another independent check showed that, and the fix was taken out.

**Why no rule gives both.** Let sick C keep its vote, and let all lose power, after which C never starts. A and B then hold just what they would if C had recovered and gone on with B while A was off, and B's disk had been rolled back. So they must wait.
A full disk's files could be read for its word, which was not built. That would not help a hung or failing one.

**Test.** `WaitingMajorityTest.twoOfThreeGoOnIfOneDiesBeforeAnothersDiskWorksAgain`, expected to fail. `SickVoterTest.theOthersResumeAfterAPowerCutThatTheSickOneDoesNotSurvive` has the other side.
