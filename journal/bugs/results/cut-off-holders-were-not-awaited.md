# A resume did not wait for holders that were cut off just before a close

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** A server and its twin were cut off for 2.2 s, from 0.3 s before a close. They delivered that tick's results. A resume on the other side got `incomplete` for them, within the 3 s that it should wait.

**Cause.** [The wait for stalled holders](resume-in-a-short-stall.md) took a server that was silent at the close to have none of the tick's results. But one that is cut off works on for its lease of 1 s.

**Fix.** `StalledHolders` adds the lease.

**Cost.** When two machines die together without closing their ports, the wait of up to 3 s also applies to a resume at the tick that closed in the next second.

**Test.** `HealingCutTest.holdersThatWereCutOffJustBeforeTheCloseAreAwaitedToo`.
