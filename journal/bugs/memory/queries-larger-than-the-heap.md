# A server whose queries did not fit its heap ran out as it started

Status: fixed.

Found by reading, when [the log got its room](log-larger-than-the-heap.md), and then shown on a real server.

**How it showed.** One server took 400,000 queries under `-Xmx6g`. With 128 MB it ended within 4 s of each start, with only `OutOfMemoryError: Java heap space`. Nothing was lost.

**Cause.** A checkpoint, a voter's snapshot and the log's replay all fill the table of queries without asking for room. The rest already made way: with 200 MB the server stayed up, and its region took no paths.

**Fix.** The table is weighed as it is read, and before each addition. Past a third of the heap, or half of it less 100 MB if that is more, the server stops with the cause and exit code 2. No heap admits that much.
It stops at once, from the thread that found it, so Raft never takes the replica for damaged. With 68, 96 and 200 MB those queries now stop it, and with 240 MB it stays up. All were there afterwards.

**Designs that lost.** Staying up without the table: the members, the maps and the closed tick are in the same state, so such a server could do nothing. A note of the table's size in the data folder would refuse sooner, but a new server has none.

**Cost.** The limit leaves slack, so the 200 MB server above now stops, where it had saved positions without giving results.

**Later.** Above 1.5 GB the table's limit and the replicas' room added up to more than the heap. The replicas now get no more than the table leaves of three quarters, and the largest are closed first. `ReplicaRoomTest` shows that. No real server was tried, which takes a heap of over 10 GB.

**Not covered.** The replicas learn of the table only once it is loaded, so a start that loads both at once may still run out. Its files are kept.

**Test.** `SmallerHeapTest.aServerWhoseQueriesDoNotFitItsHeapStopsWithTheCauseAndKeepsThem`, and `MemoryAccountTest.noHeapAdmitsQueriesThatWouldStopItsServer`.
