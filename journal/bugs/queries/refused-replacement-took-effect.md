# A refused replacement took effect later

Status: fixed, before any release.

Found by an independent check by a model that wrote none of the product, in the fix for [replacements that left a gap](replacement-left-a-gap.md).

**How it showed.** A replacement with a later `from_tick` got 409. A copy of it was held up until that tick had come, and succeeded. Its query then outlived the ride's end.

**Cause.** An addition's conflict is noted, so that no copy succeeds later. The new refusal was not.

**Fix.** Both go through `Transition.noteConflict`.

**Cost.** After such a refusal, another addition of that id needs a new version.

**Test.** `ReplacementTest.aCopyOfThatIsRefusedAlsoWhenItsTickHasCome`.
