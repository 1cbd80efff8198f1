# The Kafka source was silent after a restore with another tick length

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** After a restore with ticks of 500 ms, a new ride had no record. The source was reading 28 years of empty ticks, and a reset of its offsets did not help.

**Cause.** Offsets and lulls had a tick's number without its length. The first start's lull outlived a reset, which also wrote a running ride again from its first tick.

**Fix.** Both now have the tick's time. For one from 0.5.0 that would be over a year off, the length is the present time divided by the tick. A running task also checks each event's deadline. A reset writes an entry that voids the lulls before it.

**Cost.** None known.

**Test.** `ResultsOutletTest.anOffsetSurvivesARestoreWithOtherTicks`, `aRunningTaskFollowsARestoreWithOtherTicks` and `afterAResetItBeginsWithThePresent`
