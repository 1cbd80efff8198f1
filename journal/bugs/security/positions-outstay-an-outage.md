# Positions stay on disk past five minutes while no tick is fixed

Status: limit.

**Found by** a reading of [the privacy page](../../../docs/privacy.md#what-is-kept), which states it.

**How it shows.** The control group is lost for ten minutes, and the shards' last four minutes stay for all that time. So do those of a cluster that has handed over, of a standby whose owner is gone, and of the manual clock.

**Cause.** The log ages by [the ticks that are fixed](../../one-clock-of-expiry.md), and then none is.

**Why no fix is possible.** A sender may ask for a position's outcome until a minute after any outage, and only the saved position gives it. So in an outage of over four minutes one of the two promises must break, and deleting cannot be undone.
Ageing by the wall clock was built first, and dropped for that. A server that is off or cut off cannot delete anything either. The manual clock's ticks have no time, and may be closed days later.

**Tests.** `ExpiryLimitsTest.alsoWhileTheControlGroupFixesNoTick` is expected to fail. It cannot pass together with `ReshardedLogTest.andNoneExpiresWhileTheControlGroupFixesNoTick`.
