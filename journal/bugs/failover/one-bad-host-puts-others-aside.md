# One host's failing links put three good servers aside

Status: fixed.

Found by an independent check, by a model that wrote none of the product. Of seven servers, one lost three links, 5 s apart. The three stood aside, and the shard that they held had no leader until the links were mended. It came with [the fix for overlapping cuts](cuts-that-standing-aside-does-not-mend.md).

## The wrong end gave way

**Cause.** A server stays aside until it reaches all who serve, and meanwhile did not count among those who miss the host. So each later one met the host one against one, and lost by id.

**Fix.** Both ends count the servers that have already given way. At its second failed link the host is the smaller end, and the first server returns.

**Rejected.** Letting a server return as soon as its end is the larger: a link that comes and goes would swap the ends each time, at 3 s of stale results a swap.

**Test.** `FailingLinksTest` fails links in seeded random orders among 5 to 12 servers. Without the fix 6 of its 48 cases fail. With it, 800 passed.

## A shard whose replicas all stood aside had no leader

This also takes only one cut, of its three servers from three others.

**Cause.** A replica that stands aside asked only voters that serve for their votes, and could hand the lead only to one of those.

**Fix.** It asks the others too if it cannot win without them. A leader that stands aside, and has no voter that serves, adds a server that does as a voter and hands over to it. The usual placement drops the fourth replica later.

**Cost.** The shard refuses positions until its log has been copied to that server.

**Test.** `StandingAsideTest.aShardWhoseReplicasAllStandAsideGetsALeaderThatServes`.
