# `send` read the caller's arrays after it had returned

Status: fixed.

Found by an independent check by a model that wrote none of the product. A backend that filled the same arrays for each batch got 20,000 receipts that said `ACCEPTED`, and over 18,000 of those positions were never sent.

**Cause.** The batch was encoded later, on another thread, and again for each repeat.

**Fix.** `send` copies the arrays. It also refuses arrays of unequal lengths, which used to fail every batch in their request.

**Cost.** One copy of 16 bytes a position. It was not measured.

**Test.** `OwnFateTest.theCallerMayFillItsArraysAgainAtOnce` and `arraysOfUnequalLengthsAreRefusedBeforeTheyJoinOthers`.
