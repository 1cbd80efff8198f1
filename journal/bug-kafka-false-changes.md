# With `only.changes`, a restart of the Kafka source wrote false changes

Status: fixed in part. Found by an independent check by a model that wrote none of the product.

**How it showed.** Six restarts gave ten records of a ride that never changed. One called a tick late that had passed as exact.

**Cause.** A new task had nothing to compare with, and judged again the ticks since its last record or lull.

**Fix.** It reads the last tick that was passed again, for its matches. That now reads as late, so offsets and lulls say which results had been stale. A lull is noted for each tick that passes in silence.

Storing each ride's last result in the state topic was not built: every change would stay there for a week, and every task would read it.

**Cost.** Up to one state entry a tick, where it was one in ten.

**Still open.** If over 1,000 of a tick's results differ in staleness from most, that is not stored, and a restart just then writes each ride's result once more.

**Test.** `ResultRecordsTest.aRestartAfterAnyRecordWritesTheSameChangesThoughThePastNowReadsAsLate`, and `ResultsOutletTest.aRestartIsNoChange` and `norIsOneAfterATickWithManyStaleResults`. `howeverManyTheyWere` has 1,001 late results and 1,001 others, and is expected to fail.
