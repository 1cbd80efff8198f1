# With `only.changes`, a restart of the Kafka source wrote false changes

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** Six restarts gave ten records of a ride that never changed. One called a tick late that had passed as exact.

**Cause.** A new task had nothing to compare with, and judged again the ticks since its last record or lull.

**Fix.** It reads the last tick that was passed again, for its matches. That now reads as late, so offsets and lulls say which results had been stale. A lull is noted for each tick that passes in silence.

Storing each ride's last result in the state topic was not built: every change would stay there for a week, and every task would read it.

At first nothing was stored if over 1,000 of a tick's results differed in staleness from most, since each cost its id. Those now cost a bit each, by their places in the event.
The places say nothing once the cluster has forgotten a query that was added past the rides sink. Every result of that tick is `incomplete` by then, and is written.

**Cost.** Up to one state entry a tick, where it was one in ten. With 50,000 rides the bits take up to 17 kB.

**Test.** `ResultRecordsTest.aRestartAfterAnyRecordWritesTheSameChangesThoughThePastNowReadsAsLate` and `theStalenessOfAWholeCityFitsInAnOffset`, and `ResultsOutletTest.aRestartIsNoChange`, `norIsOneAfterATickWithManyStaleResults` and `howeverManyTheyWere`.
