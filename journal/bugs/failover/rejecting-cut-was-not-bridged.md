# A partial cut that turned connections away left a shard leaderless

Status: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** A firewall rejected the connections between two pairs of five servers. One pair stood aside, but a shard had no leader and no tick was exact until the cut was mended. Dropping the packets did no such harm.

**Cause.** A refused connection was taken as proof that the process had ended, so no [bridge](cuts-that-standing-aside-does-not-mend.md) was sought for it.

**Fix.** The bridge's word decides. It stops naming a server as soon as that has really ended.

**Cost.** None.

**Test.** `ThreeWayCutTest.aCutThatTurnsConnectionsAwayIsBridgedButADeadServerIsNot`.
