# One wrong clock could start a manual-clock cluster in another year

Status: fixed.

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

**What that left.** Such a query's reply, its tokens and the streams that were opened before the close had the wrong `first_tick`. When they are given out the cluster has seen one position, and nothing tells it from a right one.
Moving open streams along was built, and did nothing: a stream is told its first tick when it opens, and its subscriber expects that one.

**The last fix.** We had asked how to tell the right tick, and the answer was to tell none. Before the first close, a query without `from_tick` has a `first_tick` of null if an earlier date could still prove right.
That cannot happen within 30 days of tick 0, or after a `from_tick` has named the date, so those programs see no change. The first close now settles the date even if no positions outvoted the wrong one.

The votes stay. Old entries need them to replay. And without them one position from 1970 would give every query a first tick of 0, which never changes, and is 1.7 billion ticks before the fleet's.

**Test.** `ManualClockTest.aQueryBeginsAtTheTicksOfMostPositions`, and `FirstDateTest`, where 3,000 random orders of dates change no first tick that was told.
