# A forced standby forgot recent ends, and took a delayed copy for a new change

Status: fixed. Force is gone, and a backup now has the [rows](../../first-query.md) of ended ids and feeds. The rest of this entry is about release 0.6.0.

**Found by.** Reading the code, and then in a test of the control state.

**How it showed.** A feed, or an id that had no query yet, was ended before a force. After the force a [copy that names no version](../queries/plain-copy-undoes-a-later-change.md) was not refused. It could end the feed's next queries, or start the ended one.

**Cause.** Such ends are noted only among the recent changes. Force emptied that list, to turn away every change that names an earlier version.

**Fix.** Force keeps the list, and still counts every id as changed at that moment. A restore still empties it: the entries of earlier releases must replay as they did.

**Cost.** None. A planned switch always kept the list, and no earlier release wrote this entry.

**Test.** `ForcedQueriesTest.endsFromBeforeAForceStillTurnAwayDelayedCopies`. `andSoDoThoseFromBeforeARestore` and `FirstQueryRuleTest` cover a restore.
