# A Kafka task that is a little too slow passes over whole ticks

Status: open.

**Found by.** An independent check by a model that wrote none of the product, which [wrote a deleted test again](loosened-tests.md).

**How it showed.** In a unit test, a task reads 9,000 of each second's 10,000 records. After 26 s it passes over 30,000 that could still be saved, which is three whole ticks of its partition. At 9,800 a second it never does. It was not run against Kafka.

**Cause.** `Backlog` sends a task to the end at its second leap within five ticks, however small both are. Release 0.5.0 did so only if a task was late for a whole tick. The records still get their outcomes later.

**Fix.** None was tried. The size of the leaps could have a say.

**Test.** `BacklogTest.aTaskThatReadsMostOfEachTickPassesOverNothingOfUse`, expected to fail.
