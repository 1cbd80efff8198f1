# A secured server that started without `tokens.json` needed no token

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** A server on a loopback address, behind nginx, was restarted while the file was away. It then gave a vehicle's coordinates to a caller with no token, even once the file was back.

**Cause.** A missing file was taken to mean a cluster without tokens. A missing `ca.pem` likewise meant one without TLS.

**Fix.** A server that has any of `ca.pem`, its certificate or its key starts only with all of them and `tokens.json`. One that has none of the four cannot be told from a local cluster's, and listens only on loopback.

**Cost.** Such a server is down until the file is back, as it already was on any other address.

**Test.** `IdentityTest`.
