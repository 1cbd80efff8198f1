# A vehicle's first fix in a new group is compared with none

Status: limit.

Found by reading, in an independent check by a model that wrote none of the product.

**How it shows.** After a shard's renewal, a fix is accepted though it is older than the vehicle's last in the lost generation. No path crosses a renewal, so no result shows both. An export or the archive can.
The same holds for a last fix from before the ticks that a resharding or a standby copied, which takes a `max_age_ms` of two windows, and for one that 0.7.0 saved.

**Cause.** The times are in a group that is lost, or were never stored.

**Why it stays.** Without them the only safe verdict is to [refuse every fix that is old enough](../../fix-times-across-groups.md#an-older-fix-after-a-renewal), which takes parked vehicles out of exact results.

**Test.** `FixOrderTest.anOlderFixIsLateAfterARenewal` is expected to fail.
