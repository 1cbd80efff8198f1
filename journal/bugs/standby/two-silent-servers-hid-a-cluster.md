# Two silent servers made a standby take their cluster for dead

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** With the first two of five servers paused, `--force` overrode the serving cluster, and lost 8 of 83 queries.

**Cause.** Addresses were tried in turn for 3 s each, within 4 s in all.

**Fix.** Every call asks three times as many servers after each 250 ms of silence (`Race`). Force also needs the [lease](second-owner-after-a-cut.md) to run out, which it does not while the owner answers.

**Cost.** A slow call may be made several times. All are safe to repeat.

**Test.** `RaceTest.serversThatHangAreNotWaitedOut`.
