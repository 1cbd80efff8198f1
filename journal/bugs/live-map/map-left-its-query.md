# After a mistyped token, the map left its query for eight hours

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** The feed `map` still had it after the page was left.

**Cause.** A new token ends the watch, so its `DELETE` carried the typo.

**Fix.** It is sent with the token that added the query, and then with the current one.
A second check removed the first token and then mistyped the new one, so both failed. Such an end is now repeated once a token has added a query.

**Cost.** None. A page that is left before then cannot end its query, which runs out.

**Test.** `MapBrowserTest.aMistypedTokenLeavesNoQueryOfThePage` and `aQueryThatNoTokenCouldEndIsEndedWithTheNextGoodOne`
