# A token with only admin was sent the broadest secret

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** A claim to be a standby named a mock on loopback. Each server called it once a second, in plain HTTP, with the secret of `all`.

**Cause.** Clusters called each other with a client's token, at any address that a claim named.

**Fix.** A server signs a pass with its own key (`ServerPass`). The pass names one cluster, lasts five minutes and opens only `/v1/log`, and with TLS nothing else may claim. A server calls only `https`, and only a peer with a certificate of its own authority.
Release 0.5.0 answers a pass with 401, and then gets the narrowest token that will do. It shows only `https.pem` if that names its host, so [a certificate for that host from the same chain](../standby/upgrade-needed-the-same-public-certificate.md) is trusted too, but only at the addresses that `init` was given.

**Turned down.** Allowing only `https` leaves the public issuer's other customers, since the whole chain was trusted. A client certificate in the handshake would prompt browsers.

**Cost.** Release 0.5.0 cannot follow this one. No proxy may end TLS between clusters. A signature for each request, not measured.

**Test.** `HttpClusterTest.nothingGoesOutInPlainHttpOrToAnotherCustomerOfThePublicIssuer`, `ServerPassTest` and `SecurityTest`.
