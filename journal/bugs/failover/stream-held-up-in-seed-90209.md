# One server's slow start excused the control leader's slow disk

Status: fixed.

**Found by** the simulation, in seeds 90000 to 91999 at adf5e27. The other 1,999 passed. It has not been shown on real servers.

**How it showed.** Seed 90209, with three servers, broke `HELD_UP` and nothing else. One server started with slow syncs. Just afterwards the control leader's syncs took 1.7 s, and it kept its lead for over 6 s. Changes of queries waited, and four streams got one tick up to 1.8 s late.

**Cause.** A server is slow when it waits four times as long as the others have lately, which means the worst of 4 to 8 s. Servers that are known to be sick are left out. A starting server is not called sick for its syncs, so they counted as usual for all that time.

**Wrong guess.** The leader was itself only 3 s old, so its higher threshold for a start seemed to hide the fault. Its mean was above that threshold throughout.

**Fix.** In its first 10 s a server remembers its disk's waits for 1 to 2 s. Telling the others less than it measured was rejected: when all start on slow disks, each would take itself for the only slow one.

**Cost.** When several servers start together, one whose syncs average over half a second, at a moment of its own, gives up its leads sooner. A slow disk just after another's slow start still takes about 2 s to be noticed.

**Tests.** `SickServerTest.aLeaderWithASlowDiskIsReplacedThoughAnotherHasJustStartedSlowly`, of which two seeds in four fail without the fix. Its first draft restarted the leader, which was sometimes elected again, so it now restarts a follower.
