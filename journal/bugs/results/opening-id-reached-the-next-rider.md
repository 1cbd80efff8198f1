# A late resume from a stream's opening id reached the id's next rider

Status: fixed. **Found by** an independent check by a model that wrote none of the product, by reading.

**How it showed.** In a test of the gateway: a stream broke before its query's first event. The query ended and was forgotten, and its id went to another rider. The subscriber came back with the opening id, and was served that rider's query.

**Cause.** A resume after an event was refused if its query might be forgotten. The opening id, with its leading zero, was treated like `from`, which may name any tick.

**Fix.** That id says that the query begins at the next tick, so one that begins at any other is refused.

**What the first fix missed.** It refused only a query that began later, and only after 105 ticks. Another independent check cancelled a ride that was booked ahead, whose id's next query began earlier.

**Cost.** On the manual clock, a query that the first close brings forward no longer fits its opening id, which named a tick far ahead.

**Test.** `ManualStreamsTest.aResumeFromATickThatAForgottenQueryMayHaveHadIsRefused`.
