# In seed 820834 streams waited for a third voter

Status: fixed. The fault was the simulation's. The wait itself [is a limit](majority-waits-after-a-power-cut.md). No server's code and no check has changed.

**Found by** the simulation, in one of 2,000 new seeds.

**How it showed.** `HELD_UP`: three streams got a tick 1.4 s late. Of three servers, one lost power and another exited 0.5 s later. The first came back, and control stood still until the second did too.

**Cause.** A restarted replica needs the word of both other voters. The checker excuses that wait until the restarted server says that it is ready, and here it said so at once.
The model renewed a leader's claim only while the leader could commit. So the claim still called the restarted replica caught up, and its server believed that. A real leader renews its claim whether it can commit or not.

**Fix.** So does the model's. With that applied only from just before the power cut, the server stays unready until the third is back. The streams still wait, for 1.1 s in that run.

**Wrong guess.** `StalledHolders` had changed since the seed last passed. No stream was waiting for results.

**Left, by reading.** A real leader counts a follower as caught up for 1.5 s after its last answer. A process that restarts and hears the claim within that time would believe it too, though `/readyz` also waits for the warm-up and a region.
It was not seen on real servers. `RatisGroups.ready` could also require that the server's own replicas have their fences.

**Checked by another.** It agreed that the old model was wrong, and saw a real restarted server stay unready, three times of three. But the model forgets a silent follower after 700 ms, so it cannot show that window: with 1,500 ms the test below fails, though this seed passes. The quickest real restarts took 1.6 s.

**Test.** `WaitingMajorityTest.theOneThatRestartedIsNotReadyMeanwhile` fails without the fix.
