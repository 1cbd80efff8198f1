# The cluster view said that no server answered while one did

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** With its own server and one more of three dead, the page did not show "1 of 3". A removed token gave the same words.

**Cause.** An answer without a majority was dropped unless it was the page's own server's, and a refusal was left to time out.

**Fix.** Any answer is taken when none has a majority, and a refusal clears the view. The share on time is unknown while the control group has no leader, since results that are never written are never counted.

**Cost.** None.

**Test.** `MapFailoverBrowserTest.theClusterViewTakesTheWordOfAServerWithoutAMajorityIfNoOtherAnswers`. The refusal and the share have no test of their own.
