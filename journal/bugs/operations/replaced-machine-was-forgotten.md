# After a rolling restart, a replaced machine that woke made a second majority again

Status: fixed.

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** As in [the first case](replaced-machine-made-a-second-majority.md), but the other two servers were restarted before the old machine woke. Both sides of a split accepted positions, and streamed `exact` results that differed.

**Cause.** Only the processes that had seen the replacement knew of it, and only in memory. Three restarts of the new machine also pushed the old one out of their lists.

**Fix.** Each server keeps what it has seen or heard in `raft/processes`: every server's present process, and the last 1,024 before it. It passes on the last three of each other server, and 256 of its own, so an emptied disk learns them again.

**Rejected.** Keeping only a process that an empty disk followed. A replacement may start from a copy of the volume.

**Not covered.** The file is written just after the greeting, since the network thread waits for no disk. A server whose write failed learns it again from the others.

**Cost.** One small write on every server when any restarts. An old copy of a folder does no harm. But by reading, one that has run in a clone of the whole cluster takes the original's processes for replaced. Brought back among them, it has them refused until they restart.

**Test.** `ReplacedMachineTest.norAfterTheOthersHaveRestarted`.
