# Replacing a query that had ended started it again

Status: fixed, before any release.

**Found by.** An independent check by a model that wrote none of the product, in the fix for [a repeated start](../kafka/kafka-repeated-start-gap.md).

**How it showed.** A `PUT` with `added_version` was delayed, and its query was ended meanwhile. It got 200, and the ride stood again with no end.

**Cause.** `Transition.replace` fell back to a plain addition, so that a repeat would succeed.

**Fix.** Only a repeat falls back. Anything else is 409.

**Cost.** None.

**Test.** `ReplacementTest.aQueryThatHasEndedIsNotReplaced`.
