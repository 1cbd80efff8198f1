# After a switch, the old cluster gave a delivered result as incomplete

Status: open.

**Found by** [the check of 0.7.0](../../runs/check-of-0.7.0.md), once, when its switch was run again on a new seed.

**How it shows.** Ten seconds after a planned switch, a feed was resumed at the old cluster from 60 ticks back. In one event, 59 ticks back, 7 of 20 results were `incomplete`, though a subscriber had had them before.
The server that answered had been paused for 4 s during that tick's matching, and another for 4 s at the switch. None had been killed. No result was wrong.

**Cause.** Not traced. The tick was nearly the oldest that is kept, and its results were made late.

**Test.** None. It has not been reproduced.
