# With a long close delay, a ride was forgotten before its ticks closed

Status: fixed.

Found by an independent check by a model that wrote none of the product.

**How it showed.** With ticks of 100 ms, a close delay of 90 s and over 10,000 queries that had an end, a ride's stream ended with none of its ten results. Connecting again gave 404.

**Cause.** The control group forgets an ended query so many ticks before the current one. It was told the number that the log keeps before the newest closed one. The open ticks between were in neither.

**Fix.** The number includes the whole ticks of the close delay. It travels in a command that each new control leader commits, so no format changes, and the default delay gives the same number.

**Cost.** Ended queries, and their riders, are kept longer by the close delay.

**Test.** `EndedQueriesTest.aBusyClusterKeepsThemWhileItsLogHasTheirTicks`, with 300 more open ticks.
