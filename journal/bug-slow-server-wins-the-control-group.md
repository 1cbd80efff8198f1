# A server that restarts slowly can win the control group, and hold up every stream

**Status:** open.

**Found by.** Seed 327609 of the simulation of two clusters, in release 0.5.0.

**How it showed.** The control leader restarted with slow replicas. Streams on the healthy servers gave a tick 1.9 s late. No standby is needed. It has not been shown on real processes.

**Cause.** It won the election half a second after its restart, and took over 2 s more to begin leading. No tick was fixed meanwhile.

**Fix.** None yet. A server that has just started could leave an election to the others.

**Test.** `SlowRestartTest`, which is expected to fail.
