# A second standby answered a third cluster's ticks with its own window

Status: fixed, and later also for [the way back](way-back-took-unlike-copies-for-alike.md). **Found by** an independent check by a model that wrote none of the product.

**How it showed.** A handed over to B, which had another window, and took over again. A's other standby, C, copied B's ticks from A, and then took over. `incident` and resumed streams gave those ticks as complete, with other scores than riders had seen.

**Cause.** C compared its graph and window only with A's.

**Fix.** A standby's copies are not alike if they reach back before its source's first tick, and the source's own copies are not alike. That ends when the source's log no longer has those ticks.

**A regression of the first fix.** It never ended, and passed from each cluster to the other, so every later switch gave `incomplete` for resumes. Another independent check found that.

**Cost.** One flag covers all copies. So if such a standby takes over within those minutes, all earlier ticks count as of another window: resumes get `incomplete` for them.

**Test.** `SourceTest` has the rule. The three switches were run only on real processes.
