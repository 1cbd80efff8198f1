# `useToken` kept a token that had been refused

Status: fixed.

Found by an independent check by a model that wrote none of the product. The call threw, and every later request failed though the old token still worked.

**Cause.** The token was set before the streams were asked, and never taken back.

**Fix.** A 401 or 403 restores the old one.

**Cost.** None.

**Test.** `SubscriptionTest.aRefusedTokenIsNotKept`.
