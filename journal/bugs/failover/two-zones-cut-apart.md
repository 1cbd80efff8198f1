# A broken link between two zones made every result stale until it was mended

Status: fixed.

Found by an independent check by a model that wrote none of the product. Zones a and b lost each other, and c reached both. Nobody stood aside, all stayed ready, and no tick was exact.

**Cause.** A server gave way only to a peer that a majority of *its own* peers still reached. That count left out the peer's own zone, which it cannot hear, so it held only when the two ends were small.

**Fix.** One witness is enough: two majorities share a server, and a server counts another as up only while that has a majority. The smaller end gives way, or the one without the lowest id.
The old tie-break compared single ids, which with interleaved zones would have sent parts of both ends aside. `tailwatch faults` has the fault as `zones-apart`.

**Cost.** None. [Two other cuts](cuts-that-standing-aside-does-not-mend.md) needed more.

**Test.** `FailureDetectorTest.ofTwoSetsThatAreCutFromEachOtherOneStandsAside`, on 3 to 100 servers.
