# The archive stopped in silence once its first servers were replaced

Status: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** After the last founder retired it printed one line, wrote nothing more, and did not exit.

**Cause.** `LogReader` dropped the cluster's own list of servers once that shared no address with the given ones. The folder was read again only while no server answered.

**Fix.** Each history has its own reader, which begins with the server that last answered, and keeps its addresses in `archive.json`. The folder and the CA file are read in every round. A reader remembers which of a cluster's names mean something where it runs.
The archive exits with 1 once it has been refused, or has failed to read a moving cluster, for 100 ticks.

**Rejected.** Using every learnt address for every call: behind a load balancer one failure would cost a timeout for each server. Exiting when nothing answers: that looks just like an outage, which the archive must outlast, so it only says so every 30 s.
A learnt address is verified by its certificate. Without TLS nothing can verify it.

**Cost.** A few small reads a second; not measured. `archive.json` has format 5, which 0.5.0 does not read.

**Tests.** `KeepingEvidenceTest.followsAClusterWhoseServersAreAllReplacedAlsoAfterARestart`, `failsOnceItsTokenHasBeenRefusedForLong` and `failsIfTheClusterGoesOnAndGivesNoTicks`; `LogReaderTest`.
