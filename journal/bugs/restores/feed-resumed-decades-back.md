# After a restore with shorter ticks, a resumed feed was empty for hours

Status: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** A cluster with ticks of 1 s was restored with 500 ms. A feed's subscriber reconnected with its `Last-Event-ID`, which now meant 28 years ago, and was sent an empty event for each of 1.8 billion ticks.

**Cause.** A tick over ten years ahead was refused, but none behind. A query's stream begins no earlier than its query, and a feed has no such beginning.

**Fix.** On the wall clock, a feed's `Last-Event-ID` that is over a year old gets 400 with the likely cause. Skipping to the present would break the promise that no tick is skipped.

**What is left.** `from` may still name any old tick. Tick lengths that differ by under 2% stay within the year, and cost up to 32 million empty events.

**Cost.** None.

**Test.** `LiveStreamsTest.aFeedIsNotResumedAfterATickOfAClusterWithLongerTicks`.
