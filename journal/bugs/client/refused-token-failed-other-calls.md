# A refused `useToken` failed other callers' positions and streams

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** Each such call cost about 400 positions and ten subscriptions.

**Cause.** The whole client used the new token before any server had agreed to it.

**Fix.** Only the streams try it first, and its refusals are counted apart. Streams that connected meanwhile are changed in a second pass. A client with no stream takes a token untried, as before.

**Cost.** None.

**Test.** `SubscriptionTest.otherRequestsGetANewTokenOnlyOnceTheStreamsHaveItAndALateStreamGetsItToo`
