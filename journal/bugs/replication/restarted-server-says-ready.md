# A server that restarts at once says that it is ready while it waits for another's word

Status: fixed. Found by the simulation, in one of 5,000 new seeds.

**How it shows.** In seed 840163 one server of three loses power for 279 ms, and another stops 0.2 s after its return. The first needs [the word of the second](majority-waits-after-a-power-cut.md), so no tick is fixed.
It says that it is ready meanwhile, and its streams get ticks up to 3.7 s late: `HELD_UP`. Nothing is lost or wrong.

**A wrong guess.** That it was the window which [seed 820834](seed-820834-waited-for-a-third-voter.md) left, in which the leader's claim still calls the old process caught up. Readiness now needs the server's own replica to be vouched for too, and the seed failed as before.

**Cause.** A group with too few voters up did not count, so that a lost shard makes no server unready. For a moment the server saw both others down, while its verdict on the majority still stood. No group counted, and a server stays ready once it has been.

**Fix.** The control group always counts, until the server's replica of it is vouched for. Both changes stay.

**Tests.** `LeaderDirectoryTest.aControlGroupWithTooFewVotersUpExcusesNoReplicaThatIsNotVouchedFor` and `aClaimThatIsAboutTheProcessBeforeItMakesNoServerReady`. The seed showed it only while the simulation drew the same random numbers.
