# A server that restarts at once says that it is ready while it waits for another's word

Status: open. Found by the simulation, in one of 5,000 new seeds.

**How it shows.** In seed 840163 one server of three loses power for 279 ms, and another stops 0.2 s after its return. The first needs [the word of the second](bug-majority-waits-after-a-power-cut.md), so no tick is fixed.
It says that it is ready meanwhile, and its streams get ticks up to 3.7 s late: `HELD_UP`. Nothing is lost or wrong.

**Cause.** By the trace, it is ready before anything vouches for its replicas. The likely reason is the window that [seed 820834](bug-seed-820834-waited-for-a-third-voter.md) left: the leader's claim still calls the old process caught up.
The seed passes on e4a273fd, whose model draws other random numbers. The quickest real restarts took 1.6 s, which is just outside that window.

**Fix.** None was tried. Readiness could also require that the server's own replicas have their fences.

**Test.** `SeedsTest.noStreamIsHeldUpInSeed840163`, expected to fail.
