# Two kinds of partial cut still stop results, although a working majority could be chosen

Status: open.

Found by models that tested [standing aside](bug-two-zones-cut-apart.md). Both last only as long as the cut, and no saved position or right answer is at stake.

**Two pairs of five servers without zones.** One pair stands aside, as it should. If it holds two replicas of a shard and the other pair has the third, that shard has no leader.
That is the same as losing those two servers. With zones, the ends of such a cut hold one replica each. A fix would have to lead that shard from the side that stands aside, and reach it through the fifth server. It was not tried.

**Three servers that are all cut from each other,** while the rest reach each. Each sees two at the far end and only itself at its own, so all three give way. None then has anyone to give way to, so all return, and so on.
None hears how the others stand. A fix would have the servers that reach all three choose who stays. It was not tried.

**Tests.** `CutPairsTest` and `ThreeWayCutTest`, expected to fail.
