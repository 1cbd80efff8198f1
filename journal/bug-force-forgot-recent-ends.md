# A forced standby forgot recent ends, and took a delayed copy for a new change

**Status:** fixed for a force, and open for a restore.

**Found by.** Reading the code, and then in a test of the control state.

**How it showed.** A feed, or an id that had no query yet, was ended before a force. After the force a [copy that names no version](bug-plain-copy-undoes-a-later-change.md) was not refused. It could end the feed's next queries, or start the ended one.

**Cause.** Such ends are noted only among the recent changes. Force emptied that list, to turn away every change that names an earlier version.

**Fix.** Force keeps the list, and still counts every id as changed at that moment. A restore still empties it: the entries of earlier releases must replay as they did.

**Cost.** None. A planned switch always kept the list, and no earlier release wrote this entry.

**Test.** `ForcedQueriesTest.endsFromBeforeAForceStillTurnAwayDelayedCopies`. `andSoDoThoseFromBeforeARestore` is expected to fail.
