# With tokens and no TLS there was no way back

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** With the certificates removed from both folders, the switch back gave up after 60 s with a 401. Release 0.5.0 switches back.

**Cause.** Without TLS a token went only to the addresses that `init` was given. An old cluster knows its successor's only from a claim, and a standby those of added servers only from a reply.

**Fix.** At any other address a server shows a `TokenPass`: a keyed hash, made with the narrowest token that will do. It names the cluster and the address, lasts five minutes, and opens only `/v1/log`.
A cluster takes it only for one of its own servers' addresses. Otherwise it would be [a secret that goes to a named address](../security/secret-sent-to-a-named-address.md) again: whoever named the address could replay it.

**Turned down.** Addresses from the operator's folder would have to reach every server, again at each `add-server`.

**Cost.** A hash for each token and request, not measured. Release 0.5.0 knows no pass, so it is read only at the given addresses.

**Test.** `SwitchCommandTest.withTokensAndNoTlsAnOldClusterFollowsItsSuccessor` and `TokenPassTest`.
