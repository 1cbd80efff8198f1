# A resumed feed passed over all its ended queries once for every tick

Status: fixed.

**Found by** `tailwatch faults --faults all --seed 9`, as `HELD_UP` after `long-outage`.

**How it showed.** A feed was resumed 153 ticks back on a server that had just started, and gave its last past ticks 7.2 s after it was opened. For 5.6 s of that the server could not yet take a query, which the checker allows. The backlog then ended 1.55 s later, where 1.25 s is allowed. It came in 17 writes, most with 1 to 17 ticks, though a batch may hold hundreds of ticks that have no results.

**Cause.** `Order` asked the query book for the feed's queries at each tick. Each lookup passes over all the feed's queries, also those that have ended. The book keeps up to 10,000 of those as spares, and the load ends queries all the time. `Order` stops after 5 ms, so a batch got only a few ticks. Each batch then waits for its turn, and for the rests of `PastWorker`.

**Wrong guess.** It was seen twice in `all-down-one-late`, and put down to starved cores. Busy cores make it worse, since the 5 ms and the rests go by the clock. But in this run's `all-down-one-late`, with status requests answered in about 5 ms, a backlog of 245 ticks still took 1.1 s, at 3 or 4 ticks a write at first.

**Fix.** A batch looks each feed up once, for all its ticks, and picks each tick's queries from that short list. The 5 ms start after the lookup.

**Cost.** One more copy of an event's list of queries. A server whose cores are all busy still catches up more slowly.

**Seen again,** in two runs of `all-down-one-late` with five servers and the load on three shared cores. This time the whole server was held up, heartbeats included. In the first, it logged 3.2 s of stalls in the 4.1 s around the stream's opening. The first 8 ticks took 2.8 s, and the other 100 took 0.9 s.
In the second, the stalls had no long safepoint. After its next restart, `schedstat` showed the network thread running for 5 to 12% of each second, and waiting for a core for 40 to 70%.
So the cause is taken to be starvation, and nothing was changed. About half of the one stall that was sampled was spent neither running nor waiting for a core, and that is unexplained.

**Tests.** `DeliveryTest.aFeedThatIsSlowToLookUpIsSoonAtThePresentAndEachTickHasItsOwnQueries`, `QueryTableTest.everyIndexAndCountAgreesWithTheListOfLives`.
