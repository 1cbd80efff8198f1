# With a deadline of over a tick, a resume got `incomplete` for a result that had been delivered

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** With `--deadline-ms` at two ticks, a tick was sealed late and still delivered as `exact`. A subscriber that resumed at it got `incomplete` with no matches, and the same resume a tick later got them.

**Cause.** A fetch that finds nothing marks the ticks after it as lost, for all streams of its gateway. It spared only the newest closed tick, though with a long deadline the one before can still be searched.

**Fix.** It also spares any tick before its cutoff.

**Cost.** None.

**Test.** `LostTicksTest`.
