# Leases make two outages dearer

Status: limit.

**Found by** design, with [leases](../../lease.md).

**How it shows.** A shard that returns just after its lease has ended costs two windows of exact results. And shards stop saving when the control group has been away for a lease: 30 s, or 30 ticks if those are shorter than a second.

**Why it is not fixed.** A shard that cannot hear the control group cannot tell whether it has been replaced. If it saved on, it could acknowledge positions that no result counts.
A returning generation could be joined to its successor, but results that went out without it would then differ from those computed again. A longer lease only moves both limits, and lengthens every renewal.

**Tests.** `WaitingMajorityTest.aShardThatReturnsAfterItsLeaseCostsNoMoreExactResults` and `shardsGoOnSavingThroughALongOutageOfTheControlGroup`, expected to fail.
