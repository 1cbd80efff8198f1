# One wrong clock could start a manual-clock cluster in another year

Status: fixed in part.

Found with inputs made up after reports from the field. The first position that a new cluster got was from 2031, so a query without `from_tick` began there, and its stream stayed empty.

**Cause.** Before any close, the current tick was the first that was named.

**Fix.** Until the first close, each batch votes for its tick in the control log, with two votes a position, or one if the tick lies in the wall clock's future. Ticks within 30 days of the current one add to its votes
and never move it, so a client may still send a later tick first. A tick further away takes over with twice the votes. A `from_tick` that comes first cannot be outvoted. Old entries have no votes, and apply as they did.

**What lost.**
- The earliest tick fails alike for a clock that says 1970.
- A tally in each gateway lets one stray position on another server undo the rest.
- A running majority can flip without end, and each flip lets four more open ticks past their memory limit. Votes that must double flip once for each doubling of the positions.

**A second fix.** A query that was added between the wrong position and the right ones kept the wrong date, and batches of one never outvoted 1970. A rival date's votes now add up.
If the first close bears the current date out, queries without `from_tick` that wait for a later date are brought forward to it. None is ever put off, since the earlier date may be a true part of the recording.

**What cannot be mended.** Such a query's reply, its tokens and the streams that were opened before the close have the wrong `first_tick`. When they are given out the cluster has seen one position, and nothing tells it from a right one.
Moving open streams along was built, and did nothing: a stream is told its first tick when it opens, and its subscriber expects that one. Read the query again after the first close.

**Test.** `ManualClockTest.aQueryBeginsAtTheTicksOfMostPositions`, and `FirstDateTest`, whose `theReplyToAQueryThatCameBeforeTheFleetHasTheRightDateToo` is expected to fail.
