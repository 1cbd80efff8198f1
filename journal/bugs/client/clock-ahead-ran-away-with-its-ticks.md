# `LatestFixes` gave a phone whose clock was ahead ever later ticks

Status: fixed, before any release.

**Found by.** An independent check by a model that wrote none of the product, in the fix for [clocks that are ahead](../inputs/clock-ahead-saved-nothing.md).

**How it showed.** A phone that was over 3 s ahead, and reported more often than once a tick, got the next free tick for each fix. It so reached its own time's tick, which is `early`, and stayed there.

**Cause.** `TickChooser` began such a phone at the running tick, but still bounded its ticks by the fix's own time.

**Fix.** The bound moves back by as much as the start did.

**Cost.** None.

**Test.** `ClockAheadTest`.
