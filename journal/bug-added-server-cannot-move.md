# A grown cluster that is restored on new addresses does not start

Status: open.

**Found by** an independent check by a model that wrote none of the product, which saw it once.

**How it showed.** A cluster with an added server was restored on new addresses. That server stayed listed at its old one, and the cluster did not start.

**Cause.** `Links.locate` takes only the founders' addresses from `config.json`. An added server's comes from the saved list of members, so the others dial where it was. Its own calls arrive, but the beats in answer go to the old address. If the majority needs it, nothing can change the list either.

**Not tried.** `locate` could also read the added servers' `server-N.json`, but each machine has only its own, so all would have to be copied. Or a server could give its address in `Hello`. A second copy of that server must then not draw the calls away from the one that runs.

**Test.** `MovedClusterTest.startsIfTheAddedServerMovesToo`, expected to fail. The same start passes if only the founder moves.
