# A server that listened on every address ignored https.pem for its own host

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** With `--listen 0.0.0.0`, a client that called the host's IP address got the cluster's own certificate.

**Cause.** The certificate was matched against the address to listen on.

**Fix.** It is matched against the server's host in the list of members.

**Cost.** None.

**Test.** `SecurityTest.aPublicCertificateGoesByTheHostThatClientsCallAndFollowsItsChain`.
