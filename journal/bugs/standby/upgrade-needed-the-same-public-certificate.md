# A standby followed 0.5.0 only with the very same public certificate

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** A standby whose `https.pem` was another from the same issuer copied nothing, and blamed `ca.pem`.

**Cause.** Release 0.5.0 shows only its public certificate if that names its host. The fix for [a secret that went to a named address](../security/secret-sent-to-a-named-address.md) trusted only the first certificate of `https.pem`.

**Fix.** At the addresses that `init` was given, the whole chain is trusted for a certificate that names that host. Named and learnt addresses still need the cluster's own authority.

**Cost.** As in 0.5.0, the public issuer can vouch for those hosts.

**Test.** `HttpClusterTest.anotherPublicCertificateForTheHostIsTrustedOnlyAtAGivenAddress`.
