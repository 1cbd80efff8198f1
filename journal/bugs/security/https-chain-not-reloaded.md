# A mended https.pem with the same leaf was never taken up

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** The leaf alone was replaced by the full chain. The server went on sending the leaf, and `problems` was empty.

**Cause.** Files were compared by the leaf's serial number and expiry, and the TLS engine's alias was that serial.

**Fix.** Whole chains are compared, and are part of the alias.

**Cost.** None.

**Test.** `SecurityTest.aPublicCertificateGoesByTheHostThatClientsCallAndFollowsItsChain`.
