# Three things were wrongly assumed of Vert.x and Netty

Status: fixed.

**Found by.** A review of the code by a model that wrote none of the product.

**How it showed.** None was seen on a cluster.

**Cause.** Vert.x only logs an exception on its thread, so a bug in the failure detector would not have stopped the server. Netty throws `ConnectException` also when this machine cannot dial, which made every peer seem to have ended. Closing a TLS connection went on flushing for 3 s.

**Fix.** Such an exception is uncaught, as on any loop. Only a refusal counts as a closed port. A connection is closed past its TLS handler.

**Cost.** None.

**Tests.** `FailuresTest`, `LivenessTest.aBugOnTheNetworkThreadIsUncaught` and `ConnectionTest`.
