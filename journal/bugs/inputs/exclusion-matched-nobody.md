# An exclusion that matched no vehicle passed in silence

Status: fixed.

Found by an independent check by a model that wrote none of the product. With `12.0`, `NA 123` or a decomposed umlaut in `exclude`, the rider's own taxi led an `exact` list. `incident` printed "Left out of the results" for a mistyped plate, above a list that this car led.

**Cause.** Nothing compared a rider or an exclusion with the positions, unless no rider at all was there.

**Fix.** `replay` and `incident` name each that has no position, with a vehicle that differs only in its form or by one letter, and that one's number. `replay` also says if a vehicle's name would be read as an excluded id that exists. It is no refusal, since a taxi that sends no positions may rightly be excluded.

**Cost.** `replay` reads its positions until it has seen every such id, and twice to the end if one is absent.

**Test.** `NamedRecordingTest.anIdThatMatchesNoVehicleIsQuestioned`, and `ServedArchiveTest`.
