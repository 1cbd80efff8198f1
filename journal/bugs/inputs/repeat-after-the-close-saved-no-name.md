# A repeat after the close was accepted without its name

Status: fixed. Found by the developers, in reading.

**How it showed.** A position was saved by number, and sent again under its name after its tick had closed. It was `accepted`, but results and exports had no name, and a rival name could take the number.

**Cause.** A closed tick's positions are only looked up, and a name needs an entry.

**Fix.** The leader logs those repeats whose names are not saved, within the room for names. Entries before format 5 replay as they did.

**Cost.** Such a repeat waits for a commit, once for each vehicle.

**Tests.** `NamedPositionsTest.aPositionThatWasSavedByNumberGetsItsNameFromARepeatAfterTheClose` and `ReplicaNamesTest`
