# A change of replicas gave one zone a shard's majority

Status: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** Six servers in three zones went from five replicas to three. On the way a shard had two of three in one zone. That zone was cut off, acknowledged 233 positions, and lost its disks. No export had any of them.
On the way up or down, a group also had two of four in one zone, whose loss stopped it.

**Cause.** Only a swap was checked against the zones. The places for three replicas are no subset of those for five, and `Moves` dropped whichever voters were not wanted. It added, and gave slots back, in the same way.

**Fix.** [One rule for every change of voters](../../safe-steps.md). Two voters come or go in one joint change where one alone would crowd a zone.

**Cost.** A leader may feed two new replicas at once, each at the usual pace. A group waits until both can join.

**Test.** `EveryPlacementTest`.
