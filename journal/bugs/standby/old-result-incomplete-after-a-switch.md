# After a switch, the old cluster gave a delivered result as incomplete

Status: open.

**Found by** [the check of 0.7.0](../../runs/check-of-0.7.0.md), once, when its switch was run again on a new seed.

**How it shows.** Ten seconds after a planned switch, a feed was resumed at the old cluster from 60 ticks back. In one event, 59 ticks back, 7 of 20 results were `incomplete`, though a subscriber had had them before.
The server that answered had been paused for 4 s during that tick's matching, and another for 4 s at the switch. None had been killed. No result was wrong.

**Cause.** Not traced. The tick was nearly the oldest that is kept, and its results were made late.

It is not [the long deadline's bug](../results/long-deadline-gave-up-a-tick.md), by reading: that gave up whole ticks, and only before their cutoff.
The same check saw resumed results that were `incomplete` for want of names, and three of its ids in five were names. Whether these seven had their matches was not recorded.

**Test.** `OldResultsTest` plays those pauses, the switch and the resume in the simulation. It has not reproduced it: all of 24 seeds pass. Its vehicles have no names.
