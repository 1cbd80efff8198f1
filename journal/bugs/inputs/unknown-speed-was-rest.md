# A speed of −1 counted as at rest

Status: fixed.

Found by an independent check by a model that wrote none of the product. It was found by reading. A phone that did not know its speed lost a bearing of due north.

**Cause.** Any speed under 1 was rest.

**Fix.** A negative speed is unknown.

**Cost.** None.

**Test.** `PositionFieldsTest`.
