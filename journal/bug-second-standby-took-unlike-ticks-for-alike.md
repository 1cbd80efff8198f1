# A second standby answered a third cluster's ticks with its own window

**Status:** fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** A handed over to B, which had another window, and took over again. A's other standby, C, copied B's ticks from A, and then took over. `incident` and resumed streams gave those ticks as complete, with other scores than riders had seen.

**Cause.** C compared its graph and window only with A's.

**Fix.** A standby's copies are not alike if they reach back before its source's first tick, and the source's own copies are not alike.

**Cost.** One flag covers all copies. So after such a standby takes over, all earlier ticks count as of another window: resumes get `incomplete` for them.

**Test.** `SourceTest` has the rule. The three switches were run only on real processes.
