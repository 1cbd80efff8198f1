# A test's limit had been set to the figure that the code gave

Status: fixed.

Found by [a check of changed tests](../../runs/promise-check-3.md), by a model that wrote none of the product.

**Cause.** `ForestTest` allowed a split rider's search to read under a quarter of 40,000 paths. After a change it read 10,004, and the limit became exactly that, so it said nothing of what is right.

**Fix.** The limit is again under a quarter, which is half of what the landmarks' floors alone may read. It now leaves out the ten matches, which every search must read. That allows five paths more than the fitted figure did.
The search was not changed, and is still within 0.1% of the limit. The count is deterministic, so the test cannot fail by chance.

**Test.** `ForestTest.aRiderSplitEvenlyBetweenTwoPlacesIsExactAndReadsFewPaths`.
