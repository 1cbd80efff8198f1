# Removing the token all stopped a standby

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** After `token remove --name all` the standby got 403, though a token had `export`.

**Cause.** It used the first token with the most rights, whatever the call needed.

**Fix.** It [needs no token](../security/secret-sent-to-a-named-address.md). For release 0.5.0, or without TLS, it chooses one by the right.

**Cost.** None.

**Test.** `ServerPassTest.aServerOfTheAuthorityNeedsNoTokens`, and `HttpClusterTest` for the choice.
