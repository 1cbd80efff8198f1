# One server's old tokens failed the Java client's calls

Status: fixed.

Found by an independent check by a model that wrote none of the product. A server returned without a token that had been added meanwhile. A third of the positions and 3 of 12 subscriptions failed for good.

**Cause.** Any 401 was final, and its server kept its turn.

**Fix.** A 401 is that server's fault while another may take the token. One address may be a balancer's, so a 401 is final only after ten in a row, over at least a second. Meanwhile the client hangs up after each,
since a balancer may keep a connection on one server. The Kafka rides sink makes single attempts, so it leaves the verdict to its reader of the time.

Having the server close the connection was not built. A fleet with a removed token would then cost a handshake for each request.

**Cost.** A wrong token is tried on every server, and is reported a second later. If one is down, a token that has been removed is reported up to 10 s later.

**Test.** `OldTokenFileTest`, and `RidesIntakeTest.oneServers401FailsNoTask`.
