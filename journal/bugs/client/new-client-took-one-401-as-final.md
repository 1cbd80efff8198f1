# A new client took one server's 401 as final

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** With one of three servers lacking the token, 8 of 27 new processes lost positions or a subscription. Kafka tasks failed for good as their worker started.

**Cause.** A cold process's handshakes are slow, so it suspects the healthy servers. Those were waited for only if the token had once been taken.

**Fix.** They are also waited for if no connection to them has ever failed.

**Cost.** While a server hangs, a wrong token is reported up to 10 s later.

**Test.** `OldTokenFileTest.aNewClientWaitsForTheServersThatItFindsSlow`
