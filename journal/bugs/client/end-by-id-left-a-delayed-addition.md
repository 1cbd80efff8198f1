# `endQuery` returned, and a delayed addition stood for ever

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** An `addQuery` timed out at a paused server, and the backend cleaned up with `endQuery(id)`. That returned the previous query's last tick, or 404, while the added query stood.

**Cause.** The client read the id's query and then ended that one. An addition that committed in between was missed, and a 412 that told of it was taken for success.

**Fix.** The read is gone. The client sends one `DELETE` that names the version from before it, and a 412 is an exception with `mayHaveTakenEffect`.
Trying again after a 412 lost: behind a proxy that repeats, the query that stands may be the next rider's.

**Cost.** `endQuery(id)` fails if another caller changes the id at that moment. `endQuery(StandingQuery)` does not. It takes one request less.

**Tests.** `QueryChangeTest.anEndByIdThatADelayedAdditionOvertakesReportsTheDoubt` and `ReusedIdTest.soDoesAnEndByIdAlone`.
