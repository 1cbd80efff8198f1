# Old ride records held up a new ride

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** After a reset of the offsets, 80,000 records took 77 s, and a new ride waited behind them.

**Cause.** The sink read each start's query with a request of its own, 16 at once, and each waited for an entry of the control log.

**Fix.** For 100 ids or more it reads pages of the listing, for as long as a page settles at least 100 of them. A new ride still follows the records before it. With one server and 500 rides running at a time, it waited 37 s before and 10 s after, in one run each.

**Cost.** With over about 25,000 queries standing, a page settles too few, so a backlog takes as long as before and one page a round more.

**Test.** `QueryLookupsTest`.
