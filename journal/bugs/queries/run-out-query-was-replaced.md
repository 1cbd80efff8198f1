# Replacing a query that had run out gave 200 if the body was its own

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** By reading. The manual promises 409, and the caller took the query for running.

**Cause.** An equal body counted as a repeat of the replacement, even when the named version was that of the query that had ended.

**Fix.** That is a conflict. A true repeat names the version before, and still gets 200.

**Cost.** None.

**Test.** `ReplacementTest.norIsOneThatHasRunOutByItsOwnBody`
