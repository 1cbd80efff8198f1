# `incident` named no hole that covered the whole ride

Status: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** With 5 of 100 vehicles for four minutes, a ride inside that time got a clean report.

**Cause.** The usual count came from the ride and one window before it, and only those ticks were searched.

**Fix.** `Census` adds the counts of the nearest files, and of one tick in each file up to 21,600 ticks to either side. Every tick that the results depend on is searched, and the least count is always printed.

**Cost.** It reads up to 360 more ticks, and about four more files a shard, without decoding them; not measured. A fleet that halves or doubles within about five minutes can be called a hole.

**Tests.** `KeepingEvidenceTest.namesAHoleThatCoversTheWholeRideOrOnlyItsSecondWindow`.
