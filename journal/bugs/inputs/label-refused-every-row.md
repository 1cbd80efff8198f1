# A label in `vehicle_name` refused every position whose id was a name

Status: fixed.

Found by an independent check by a model that wrote none of the product. An export with `vehicle` `a1f0-77` and `vehicle_name` `Blue saloon` was refused whole, though it worked with the id `11`.

**Cause.** The label was ignored only beside a number under 2^62.

**Fix.** Beside a name it is a label too. The two are compared only where `vehicle` is a number that a name can have.

**Test.** `EveryDoorTest.aFixGetsOneVerdict`, and `NamedPositionsTest.theFormsOfAnIdMustAgree`.
