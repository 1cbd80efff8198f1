# The positions sink ignored `heading` and `course`, and chose the other carriageway

Status: fixed.

Found by an independent check by a model that wrote none of the product. A fix with `"heading":90` or `"course":90`, 7 m from its own carriageway and 5 m from the other, was saved on the other.

**Cause.** The sink read only the field that `field.bearing` names. [An earlier fix](kafka-unreadable-bearing.md) had mended only that field's forms.

**Fix.** The sink reads every name that HTTP does, at the top of the record and beside its place. If `field.bearing` names another field, the user has chosen, and only that one counts.

**Test.** `EveryDoorTest.aFixGetsOneVerdict`, and `PositionTest.aBearingThatASettingNamesIsTheOnlyOne`.
