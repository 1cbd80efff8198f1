# Long ticks or a changing control leader put off a renewal

Status: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** With ticks of 5 s, a shard that lost two replicas refused positions for 154 s, not about 30. By reading, a control lead that changed every 20 s put the renewal off for good.

**Cause.** The lease was 30 ticks of any length. And each new control leader began the 25 s of waiting again.

**Fix.** Shards use only as many ticks of the lease as make 30 s, and three at least, since a position may come two ticks early. `Suspend` says how many are unused, so old entries apply as they did. A standby's copies keep the whole lease.
Every server watches the shards, and begins the wait again only if the control group was away for 10 s.

**Cost.** With long ticks, saving now also stops about 30 s into an outage of the control group. Ticks of over 10 s still take three or four ticks to renew.

**Tests.** `RenewalsTest.longTicksDoNotPutOffARenewal` and the two after it, `TickClockTest`.
