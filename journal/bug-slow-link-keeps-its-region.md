# A server with a very slow link keeps its region for a few ticks

Status: open. No fix has been tried.

**Found by** `tailwatch faults --faults all --seed 9` at a53bcc3, with five servers and the load on eight cores.

**How it showed.** `slow-link:control` cost one query 5 ticks, where 2 are allowed. No result was wrong. The server noticed after 0.9 s, had given up its leads by 1.8 s, and still had its region at 3.1 s.
Its log blamed the link and not its cores.

**Likely cause,** read and not reproduced. `MapPlanner.isFailing` leaves such a server its region until a planned move, while its own progress keeps up. That says nothing of whether its results get through the link.

**Lead.** Treat a slow link like slow cores there, which costs a recovery at each such drain.

**Test.** None yet.
