# With tokens and no TLS there is no way back

**Status:** open.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** With the certificates removed from both folders, the switch back gave up after 60 s with a 401. Release 0.5.0 switches back.

**Cause.** Without TLS a token goes only to the addresses that `init` was given. An old cluster knows its successor's only from a claim, and a standby those of added servers only from a reply.

**Fix.** None yet. Sending the token there would bring back [the secret that went to a named address](bug-secret-sent-to-a-named-address.md). The operator needs a way to give those addresses, or the clusters a proof that is no secret.

**Test.** `SwitchCommandTest.withTokensAndNoTlsAnOldClusterFollowsItsSuccessor`, expected to fail.
