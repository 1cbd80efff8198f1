# After going back to volumes from before a move, one addition lets the lost members win

Status: open. No fix has been tried. It came with [the ranking of lists by their last break](bug-lost-history-resumed-later.md), which stays, since the bug that it ended lost acknowledged queries.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** It is [an earlier case](bug-snapshots-from-before-a-move.md) with one `add-server` after the return to the old volumes. When the lost servers started, all six took the lost list of members, and none was ready.

**Cause.** `FailureDetector.outrankIfUndone` needs the sender's id to be above all of its own members'. `add-server` picks an id above the lost ones too.

**Lead.** Compare only with the members that the list had when it resumed.

**Test.** `UndoneBreakTest.alsoIfTheyHaveAddedAServerSince` is expected to fail.
