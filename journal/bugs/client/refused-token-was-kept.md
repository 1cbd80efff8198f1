# `useToken` kept a token that had been refused

Status: fixed.

Found by an independent check by a model that wrote none of the product. The call threw, and every later request failed though the old token still worked.

**Cause.** The token was set before the streams were asked, and never taken back.

**Fix.** Any failure restores the old one. At first only a 401 or 403 did. A second check showed that with a short time limit the refusal comes as [one server's fault](one-servers-401-failed-the-client.md), with no status. An interrupt kept the new token too, and no longer does.

**Cost.** None.

**Test.** `SubscriptionTest.aRefusedTokenIsNotKept` and `norIsOneWhoseChangeWasInterrupted`.
