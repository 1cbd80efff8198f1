# token list and certificate list said that every server had files which none had

Status: fixed.

Found by an independent check, by a model that wrote none of the product. With an emptied `tokens.json`, `token list` passed while revoked tokens still worked. `certificate list` showed a renewed `https.pem`, and passed while servers had the old one.

**Cause.** With no token to ask with, a refusal was taken for proof, and even made up. `https.pem` was printed but not compared.

**Fix.** Only a server's own digest counts, so with no token the command fails and says that it cannot ask. `https.pem` is compared like the other certificates.

**Test.** `RenewalTest.aPublicCertificateOrAnEmptiedListThatNoServerHasDoesNotPass`.
