# A rolling restart by the manual piled the whole city on the last server

Status: fixed.

Found by an independent check by a model that wrote none of the product. Servers were restarted in turn, each once the one before was ready. Regions fell from four servers to one, which was late, and with a long window ran out of heap.

**Cause.** A restarted server was ready at once, but got no region until its warm-up had ended. That took longer than the next stop and start, and grew with the window: at 3600 it had not ended after 15 minutes.
A leaver's region went to whoever still had one, however few.

**Fix.** On the wall clock a restarted server is ready only once a map that includes it is in force, or after 45 s. The warm-up ends after 25 s at most, and plays a window of 60 at most.
`problems` names a server that has waited for 10 s; the first version left that out.
For an operator who does not wait, a leaver's region goes to cold servers too when two or more would otherwise have none.

That last rule alone would keep the memory safe, but [cold regions cost ticks](../../cold-joiners.md). Making the leaver wait would not do either: it has 25 s to exit.

**Cost.** A restarted server takes clients later, by its warm-up and a planned move: about 8 s on a small map, and up to 35 s in a city. It serves whatever it is sent meanwhile.

**Tests.** `HomecomingTest`, `SteeringTest.aLeaversRegionGoesToAColdServerSoonerThanToTooFew` and `WarmUpTest.itEndsInTimeOnSlowCores`.
