# A delivered result resumes as `incomplete` once all its holders are gone

Status: open.

**Found by** design, and [the promises](../../../docs/promises.md#3-in-order) state it. [One check](../../runs/check-of-sites-and-direct-writes.md) saw it in 545 events, after power cuts.

**How it shows.** A result was delivered as `exact`. Its two holders, or three with five replicas, then go within seconds, and a resume gets it `incomplete`. No answer is wrong, and its positions are still saved.

**Cause.** Results are copied, but kept in unsynced scratch files.

**Why it is open.** No fix was built. Computing it again, as the manual clock does, takes a region back to that tick, so the present would be stale or the heap must hold a second region, just when two servers are missing. The stream would also wait for the past, which promise 3 rules out.
Syncing the files would cover a power cut, at a sync of every result before its delivery. Meanwhile `incident` computes such results from the archive.

**Test.** `HealingCutTest.aResultOutlivesAllItsHolders` is expected to fail.
