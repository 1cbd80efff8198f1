# One server's wrong clock made every Kafka position a dead letter

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** A server was cut off from its peers, and ten minutes ahead. All 60 timely positions became `expired`. The source wrote nothing, also after a restart.

**Cause.** `ClusterTime` took the latest of three times, with or without a majority. The sink refused positions by it without asking, and the source stored a lull in the future.

**Fix.** Only a status with a majority counts, and of three the median. The sink's own `early` and `expired` are gone. The source ignores a stored lull that lies in the future.

Asking the cluster about every tick has a trap. After an attempt in doubt the client repeats a position until it is no longer early, which for a time in the next century is never. The sink calls such a position `unknown` after 60 ticks.

**Cost.** A request for each wrong tick. A task sends at most 64 batches for ticks that are not open in 20 ms.

**Test.** `ClusterTimeTest.aServerWithoutAMajorityIsNotBelieved`, and `ResultsOutletTest.anOffsetAndALullOfRelease050StillCountUnlessTheLullIsFromAWrongClock`
