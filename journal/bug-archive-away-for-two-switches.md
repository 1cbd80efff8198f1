# An archive that is away for two switches misses ticks

Status: open.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** While the archive was down, cluster A switched to B and back, and B was stopped. The archive then lacked about 77 ticks, in three runs of three, though A still gave the 21 that were asked for. `incident` exited with 2. No `Missed` line came within 12 s.

**Cause.** `Archive.firstWantedOf` takes a cluster's copies only if the archive has a folder for its predecessor, and it had never met B.

**Fix.** None has been tried. It should reach back to the last tick that any folder has. With B still running, nothing is missed.

**Test.** `KeepingEvidenceTest.takesTheCopiesOfAPredecessorThatItNeverMet` is expected to fail.
