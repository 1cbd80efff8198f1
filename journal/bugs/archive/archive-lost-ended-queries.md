# An archive that was down for 150 ticks lost queries for good

Status: fixed.

Found by an independent check, by a model that wrote none of the product. Every position was there, but `incident` had no query for rides that had ended over 120 ticks before the restart.

**Cause.** With over 10,000 queries that have an end, the control state kept ended ones for 120 ticks. The log keeps 225.

**Fix.** Each leader of the control group begins with an entry that says how long the log keeps ticks, and ended queries stay that long. Raising the constant would have made replicas apply an earlier release's entries differently.

**Cost.** At the defaults a busy cluster holds an ended query for 241 ticks, and its memory with it.

**Test.** `EndedQueriesTest`.
