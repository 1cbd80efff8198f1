# On the manual clock, ticks before the first named one could fill the heap

Status: fixed.

Found by an independent check by a model that wrote none of the product. A query began at tick 3600, and a recording was sent from tick 0 without a close. 29 million positions were acknowledged, and the servers died, also after a restart.

**Cause.** The limit on open ticks exempted all that were not far ahead of the current one. Before the first close that is every tick up to the one first named. The account did not charge for open ticks either.

**Fix.** Only the current tick and the next three are exempt. Earlier ones get half as much room again as later ones, so a client that filled the room from the far end can still send a tick and close it.
The account charges the room on each replica.

**Cost.** A cluster on the manual clock admits about a tenth fewer vehicles. One that has already stored too many open ticks needs a larger heap for one start, in which to close them.

**Test.** `ShardAdmissionTest.soAreTheTicksBeforeTheFirstThatWasNamed`.
