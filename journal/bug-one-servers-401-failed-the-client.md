# One server's old tokens failed the Java client's calls

Status: fixed in part. It is open behind one address.

Found by an independent check by a model that wrote none of the product. A server returned without a token that had been added meanwhile. A third of the positions and 3 of 12 subscriptions failed for good.

**Cause.** Any 401 was final, and its server kept its turn.

**Fix.** A 401 is that server's fault while another may take the token. Behind one address the client cannot choose, and a 401 is final.

**Cost.** A wrong token is tried on every server. If one is down, a token that has been removed is reported up to 10 s later.

**Test.** `OldTokenFileTest`, whose `positionsGoToTheOthersBehindOneAddressToo` is expected to fail.
