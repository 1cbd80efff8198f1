# A resume gets `incomplete` while both holders of a result stall

Status: open.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** Two servers were paused for 1 s. A resume at a third got a fifth of its results as `incomplete`, and had them all 3 s later.

**Cause.** A gateway waits only 250 ms for servers that all the others miss. That is the [price of never waiting for the past](bug-resume-waited-for-a-verdict.md).

**To try.** Wait longer only if two unheard servers are in different zones, and neither's process has ended. The fault test allows a stream 1.25 s, so a longer stall would still show it.

**Test.** `HealingCutTest.aResumeOutwaitsAShortStallOfBothHolders`, expected to fail.
