# One budget for what queries keep

This extends [the memory account](memory-account.md), whose charge for a query was a mean and no bound.

## The problem

20,000 phones in trains of 1,000, with 12,000 queries, killed three servers with heaps of 500 MB or 1 GB while `status` showed room. They died again after a restart, since
the queries and positions are durable. A rider in a train kept a pair for each passenger, up to 90 kB where 11 were charged. Reading the code for that showed more of the kind:

| What grew | Why | Now |
| --- | --- | --- |
| Pairs and sleepers | The limit was for one query, and a query that went to the forest kept its pairs too | In the budget, and freed on giving up |
| Sleepers that tie | The guard could not fall between equal floors, so all were kept and all woke at once | Too many ties are dropped, and the rider goes to the forest if it needs them |
| A thread's arrays of terms | 32 queries × their pairs × their ticks, 150 MB for one large tie | Read in pieces of 16,384 terms |
| Probes' watches | Any query may probe every region, and none was charged | 1,000 bytes for each query on every server. The rider's points are in the budget. |

## Options

| Design | Verdict |
| --- | --- |
| Charge each query its worst case | Not built. A crowd is rare, and it would admit an eighth as many queries. |
| Each query brings its own allowance to its region | Not built. A crowd's queries are all in one region, which was charged for only its share of them. |
| **One budget for the region, set by the account** | Built. Whatever a query keeps only saves time, so dropping it needs no second way of searching. |

The first idea for fairness was the old rule, that a query must leave four times its own size spare. Under it a crowd fills the budget first, and every new ordinary query then
goes without. Now the last quarter is for queries of at most twice the usual size, and each search checks again, so large ones give way as small ones come.

A second lost server of five left each of the others a third of the paths, where 1.25 / 4 had been charged. Charging 1.25 / 3 would have given five servers no more room than four, so the account
takes the greater of 1.25 / (N − 1) and 1 / (N − 2). Only five servers are affected, by 7%.

## The test

Five local servers with heaps of 500 MB, a town of 30,000 intersections, and 97% of the queries that they admit. That is 28,700, among 45,000 vehicles. In the `wrong-place` scenario 60% of the vehicles and 80% of the riders report one spot of 60 m. Two servers are killed 15 s apart, when it has filled the window.

| On the spot they | Deaths | Most heap after a collection | Full collections |
| --- | --- | --- | --- |
| Stand or jitter | None | 362 MB | None |
| Go round a circle | None | 378 MB, but for the next column | One each on two servers, when a young collection ran out of room. It left 186 MB at most. |

Most results were stale while the spot filled the window, since the budget was spent and ten threads cannot search that many riders from the start. After the second loss one shard had no majority, so the
survivors' regions had not loaded all of the lost ones' paths.
