# A position with an empty `tick` was refused

Status: fixed.

Found by an independent check by a model that wrote none of the product. Every other empty value counts as absent.

**Cause.** Only null was skipped.

**Fix.** An empty text is skipped too.

**Cost.** None.

**Test.** `PositionsApiTest.twoFormsMustAgreeAndAnEmptyOneIsAbsent`.
