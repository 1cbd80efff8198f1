# An archive that was away for two switches missed ticks

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** While the archive was down, cluster A switched to B and back, and B was stopped. The archive then lacked about 77 ticks that A still had, and `incident` exited with 2.

**Cause.** The archive decided once which copies to take, from its folder of the predecessor. It had never met B. The same rule missed [copies after force](../standby/force-hid-copied-ticks.md), a hole in the middle of the predecessor's folder, and all copies in a new archive.

**Fix.** It decides nothing while it writes, and takes every tick that a cluster gives whole. `incident` reads a tick in its owner's history, or else in a copy.
A copy stands in only for owners with its graph and window. `GET /v1/log` says whether the predecessor had those, since the archive may never meet it.
If a copy has another number of positions than an owner's history, there was a second owner, and `incident` refuses.

**Not covered.** Of two or more unmet clusters in a row, only the last one's graph and window are known. An unmet second owner that took just as many positions in each tick does not show.

**Cost.** About 220 ticks are stored twice at a switch, in place of 180. `incident` scans copied ticks more than once; not measured.

**Tests.** `KeepingEvidenceTest.takesTheCopiesOfAPredecessorThatItNeverMet`, and the five after it.
