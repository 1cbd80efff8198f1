# After a resharding, positions and names stayed on disk past the promised five minutes

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** A name was still in three servers' files after 316 s, and in an export.

**Cause.** A shard keeps outcomes for a minute's worth of seals, and an old shard seals nothing after the cut. So its last 185 ticks stayed until the whole layout was forgotten.

**Fix.** It [ages by its successor's ticks](../../one-clock-of-expiry.md). The same goes for an old generation that returns.

**Cost.** An old shard writes an empty entry in every tick, where it wrote one in eight, for four minutes.

**Test.** `ReshardedLogTest.anOldShardsTicksExpireWithThoseOfTheNewOnes` and `andNoneExpiresWhileTheControlGroupFixesNoTick`.
