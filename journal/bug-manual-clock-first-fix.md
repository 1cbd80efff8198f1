# One wrong clock could start a manual-clock cluster in another year

Status: fixed in part.

Found with inputs made up after reports from the field. The first position that a new cluster got was from 2031, so a query without `from_tick` began there, and its stream stayed empty.

**Cause.** Before any close, the current tick was the first that was named.

**Fix.** Until the first close, each batch votes for its tick in the control log, with two votes a position, or one if the tick lies in the wall clock's future. Ticks within 30 days of the current one add to its votes
and never move it, so a client may still send a later tick first. A tick further away takes over with twice the votes. A `from_tick` that comes first cannot be outvoted. Old entries have no votes, and apply as they did.

**What lost.**
- The earliest tick fails alike for a clock that says 1970.
- A tally in each gateway lets one stray position on another server undo the rest.
- A running majority can flip without end, and each flip lets four more open ticks past their memory limit. Votes that must double flip 17 times at most.

**What is left.** A query that is added after the wrong position and before any right one begins at the wrong date, as its reply shows. A first position from the far past yields only to a batch of two or more.

**Test.** `ManualClockTest.aQueryBeginsAtTheTicksOfMostPositions`. The two of `FirstDateTest` show what is left, and are expected to fail.
