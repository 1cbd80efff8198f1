# The archive's small files had no checksum

Status: fixed. **Found by** a model's review of the design.

**How it showed.** It did not. A flipped digit in `archive.json` would have changed the window of every incident, and one in a list of awaited ticks would have lost them in silence.

**Cause.** Both were plain JSON.

**Fix.** `CheckedJson` adds a checksum under a new format. It is checked whenever it is there, so a flipped format does not hide it. A damaged `archive.json` is refused. A damaged list stands for every gap that the cluster may still fill.

**Cost.** 0.5.0 reads neither.

**Tests.** `KeepingEvidenceTest.noFlippedBitInItsDescriptionGoesUnnoticed` and `aDamagedNoteOfAwaitedTicksLosesNone`.
