# After a mistyped token, the map left its query for eight hours

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** The feed `map` still had it after the page was left.

**Cause.** A new token ends the watch, so its `DELETE` carried the typo.

**Fix.** It is sent with the token that added the query, and then with the current one.

**Cost.** None.

**Test.** `MapBrowserTest.aMistypedTokenLeavesNoQueryOfThePage`
