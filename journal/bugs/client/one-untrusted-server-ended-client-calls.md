# One server with an untrusted certificate ended the client's subscriptions and failed its positions

Status: fixed.

Found by an independent check, by a model that wrote none of the product. The other two servers were healthy.

**Cause.** An untrusted certificate was taken for a mistake in the client's settings, and was final.

**Fix.** It counts against that server, and the call goes on to another. It is final once no other server is trusted or still may be, so a wrong `ca.pem` fails as soon as each has been tried.

**Fix that failed.** Leaving out the servers that were suspect. A client that has just started suspects healthy ones, whose first handshakes are slow.

**Test.** `SecurityTest.theClientGoesOnFromOneServerThatItDoesNotTrust`.
