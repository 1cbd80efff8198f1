# With `withCluster`, another cluster's address ended subscriptions and exports

Status: fixed.

Found by an independent check by a model that wrote none of the product. With one such address of four, 6 of 24 subscriptions failed at once with 409, and 2 of 8 exports.

**Cause.** Requests and streams each classified their replies, and only requests knew another cluster's 409. Besides, any final refusal of a second stream ended the first, even a healthy one.

**Fix.** `Reply.of` classifies all replies. A second stream's refusal counts only if the first stays silent.

**Cost.** A true refusal that follows a silence is told 400 ms later.

**Test.** `SubscriptionTest.goesRoundAServerOfAnotherCluster`, `SecondStreamsTest.aSecondServersRefusalEndsNoStreamThatGoesOn` and `itEndsOneThatStaysSilent`.
