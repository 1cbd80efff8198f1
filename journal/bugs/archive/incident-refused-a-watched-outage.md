# `incident` refused an outage that the archive had watched

Status: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** An owner with a forcible standby was down for 36 s. Sometimes `incident` then said that the archive had not seen the shards stop.

**Cause.** The shards catch up in steps, as their lease grows. A step of one tick is not marked as a leap, so the archive took the next leap for a new stop.

**Fix.** Up to 30 empty ticks after a leap continue the stop. The first attempt allowed one, but real servers sealed up to four in a row.

**Cost.** A rollback to those 30 ticks passes for part of the outage, if a shard had no positions in them.

**Test.** `ArchiverTest.anOutageLastsThroughTicksThatAreSealedOneByOneIfTheyAreEmpty`.
