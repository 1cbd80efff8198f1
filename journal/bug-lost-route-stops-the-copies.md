# One server's lost route keeps a standby from being whole

**Status:** open.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** One standby server of three reached its peers but not the owner. The standby was not whole for as long as that lasted.

**Cause.** `Copiers` shares the shards out by who is up, and only the control leader copies queries.

**Fix.** None tried yet. Servers would have to tell each other who reaches the owner, and the queries would need another copier. Until then, stop the server that `status` names.

**Test.** `SwitchSeedsTest.aStandbyKeepsUpThoughOneServerCannotReachTheOwner`, expected to fail.
