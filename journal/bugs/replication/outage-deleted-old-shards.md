# An outage soon after a resharding or a renewal deleted the old shards at once

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product. It was found twice.

**How it showed.** All servers were down for 140 s, three ticks after a cut. Repeats of the 19 ticks before it were `expired`, and their export 404.

**Cause.** Old layouts and generations were forgotten by the tick's number, which leaps over an outage. Positions and ended queries count an outage as one tick.

**Fix.** They go by the [same clock](../../one-clock-of-expiry.md).

**Cost.** The control state names the revision of its rules, in checkpoint 11.

**Test.** `OldGenerationsTest`, for both bounds and for a log of 0.7.0.
