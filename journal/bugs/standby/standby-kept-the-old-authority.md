# A standby with an https.pem kept the old authority

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** After the authority was replaced and the owner restarted, the standby no longer trusted it.

**Cause.** Its trust came from a temporary copy of two files, which was made once.

**Fix.** Each call trusts the authorities as they are loaded then, and reuses no connection from before a change. It calls the name `tailwatch.internal`, for which a server shows the cluster's own certificate.

**Cost.** None.

**Test.** `HttpClusterTest.itTrustsTheAuthoritiesAsTheyAreNow`.
