# A sick disk and then a death stop two healthy servers of three

Status: open.

**Found by** an independent check by a model that wrote none of the product.

**How it shows.** One server's disk hangs for 15 s, and another server dies before it works again. The two that run wait for the dead one. Release 0.5.0 went on.

**Cause.** [A sick replica now loses its vote](bug-sick-voter-stopped-a-restart.md), which [only both others can give back](bug-pause-then-death-stops-a-majority.md). That fix stays, since the bug before it took only a sick disk and a plain restart.

**Not tried yet.** A sick server that has not restarted still knows how far its log got. It could give its word from memory, on a thread that no disk holds up, and keep its vote. Only a replica that has never had a fence would then lose it.

**Test.** `WaitingMajorityTest.twoOfThreeGoOnIfOneDiesBeforeAnothersDiskWorksAgain`, expected to fail.
