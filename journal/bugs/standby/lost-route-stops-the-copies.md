# One server's lost route kept a standby from being whole

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** One standby server of three reached its peers but not the owner. The standby was not whole for as long as that lasted.

By reading, `switch --force` at that server waited for ever, for a lease that the others kept renewing.

**Cause.** `Copiers` shared the shards out by who is up, only the control leader copies queries, and `switch` stayed with one server.

**Fix.** Servers [tell each other whether they reach the owner](refusal-taken-for-silence.md). One has no route once its calls have failed for 1.5 s in which another's were answered, so a cut between the sites moves nothing.
It then copies no shard, and gives up its leads (`no_route`). It answers an order with `stuck`, and `switch` goes on to the next server.

**Cost.** On real servers the standby was whole again 6.5 s after its leader lost the route, in one run. The server gives up its shards' leads too, since draining knows only one kind.
The lead passes only among the control group's voters, so one of those must reach the owner.

**Test.** `SwitchSeedsTest.aStandbyKeepsUpThoughOneServerCannotReachTheOwner`, `EnlistedStandbyTest.aServerWithoutARouteLeavesForceToTheOthersWhichSwitchInOrder` and `ReleaseOrderTest`.
