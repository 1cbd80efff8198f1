# A no-break space made the rider a second vehicle, in its own list

Status: fixed.

Found by an independent check by a model that wrote none of the product. In a replayed table the later rows of rider `11` had U+00A0 after the number. Nothing was refused, and the list had a stranger that printed as `11`.

**Cause.** `String.strip` keeps no-break spaces, and every cell that is no number is a name. Over HTTP `"12 "` was a name too.

**Fix.** A cell loses every Unicode space around it, and any space parts the ids of `exclude`. At every door an id that begins or ends with a space or an invisible character is refused, with its code point. A variation selector after an emoji is part of that sign, and stays.

**Test.** `EveryDoorTest.anIdGetsOneVerdict`, and `NamedRecordingTest.anIdThatMatchesNoVehicleIsQuestioned`.
