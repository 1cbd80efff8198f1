# A resume got `incomplete` while both holders of a result stalled

Status: partly fixed, for stalls of up to 3 s.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** Two servers were paused for 1 s. A resume at a third got a fifth of its results as `incomplete`, and had them all 3 s later.

**Cause.** A gateway waited only 250 ms for servers that all the others missed. That was the [price of never waiting for the past](resume-waited-for-a-verdict.md).

**Fix.** It waits longer if two silent servers could hold both copies: they are in different zones, both [could still work](cut-off-holders-were-not-awaited.md) at the tick's close, and one's process has not ended.
If other servers have parts of that tick, it was searched. The stream then ends after 700 ms with no event, and the subscriber resumes. That goes on until the holders have been silent for 3 s.
A tick of which nobody has any part is given up 700 ms into the silence.

Holding the stream open for those 3 s was rejected, since a subscriber could not tell that from a dead server.

A later check saw the same after about 3 s in which two of five servers were cut off from two others, in two runs of three. That both copies were on them is likely, but was not traced.

**Cost.** When two machines die together without closing their ports, such a subscriber's later ticks come up to 3 s late.

**Tests.** `HealingCutTest.aResumeOutwaitsAShortStallOfBothHolders` and `aTickThatWasSearchedIsPutOffForSomeSecondsOfAStall`. `andForALongerOne` is expected to fail: no wait is long enough for every stall, and each holds up the present when the holders are dead.
