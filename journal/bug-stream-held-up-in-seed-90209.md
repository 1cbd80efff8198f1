# Overlapping faults hold up a stream in the simulation

Status: open. The cause has not been traced, and no fix has been tried.

**Found by** the simulation, in seeds 90000 to 91999 at adf5e27. The other 1,999 pass.

**How it showed.** Seed 90209, with three servers, breaks `HELD_UP` and nothing else. Four streams got one tick up to 1.8 s late, while one server had a slow disk just after a slow start of another. It has not been shown on real servers.

**Test.** `SeedsTest.noStreamIsHeldUpInSeed90209` is expected to fail. `-Dseeds=90209 -Dtrace` replays it.
