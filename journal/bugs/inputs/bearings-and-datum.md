# Bearings in radians, and positions in another datum, gave exact and wrong results

Status: fixed.

Found with inputs made up after reports from the field. Vehicles were snapped to a flyover, or to a parallel street, and nothing was refused.

**Cause.** Each position is valid alone.

**Fix.** `replay` has whole tracks. `Travel` compares each stretch of 25 m or more with its bearing and its nearest road, and refuses if most do not fit.

**What cannot be told.** A server sees one position at a time, and 1.571 is a bearing in degrees too. A shift of under 20 m, or one that lands on other roads, is like a receiver's error.

**Test.** `MisreadRecordingTest.bearingsAndPlacesMustFitTheTravel`.
