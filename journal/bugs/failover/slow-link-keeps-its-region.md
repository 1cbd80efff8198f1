# A server with a very slow link kept its region for a few ticks

Status: fixed.

**Found by** `tailwatch faults --faults all --seed 9` at a53bcc3, with five servers and the load on eight cores.

**How it showed.** `slow-link:control` cost one query 5 ticks, where 2 are allowed. No result was wrong. The server noticed after 0.9 s, had given up its leads by 1.8 s, and still had its region at 3.1 s.
In a repeat, the new control leader took the region only 2.8 s after it had taken over.

**Cause.** `MapPlanner` left such a server its region until a planned move, up to 6 ticks later, while its own progress kept up. That says nothing of whether its results get through the link, and the news of falling behind crosses that link too.

**Fix.** A slow link is treated like slow cores: the region is taken at once. In six repeats it was gone within 0.7 s of the change of leader.

**Cost.** Every such drain costs a recovery, also where the link only has a delay, or was wrongly called slow. An [earlier build](../../draining.md) measured that at 1.3 ticks' worth of results, against 0.07.
As after a crash, only the servers of the map in force take a share. One that is just returning gets its own by a later move.

**What is left.** With five servers and the load on three cores of a busy machine, the fault cost 3, 2, 1, 0, 0 and 1 ticks. Before, on a still busier machine, it cost 10, 4, 1 and 1.
The 3 is over the limit. It came 10 s after the load began, and the server took 2.4 s to notice its link.

**Test.** `SteeringTest.aServerWithASlowLinkLosesItsRegionAtOnceThoughItsProgressLooksWell`. It replaces a test that demanded the planned move, which is now demanded for a slow disk.
