# After the way back, a cluster takes its old copies of another window for alike

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** A, with a window of 3, handed over to B, with 6. B handed over to C, also with 6, and took over again, all within the log's 225 ticks. An archive that had not met A was started then. For A's last ticks `incident` gave `exact` lists made with B's window, in two runs of two: 839.3 m where the rider had got 1422.9 m. Before B followed C, it refused them.

**Cause.** `Tenure.following` keeps `knownFrom`, which reaches back into A's ticks, but begins a new `Copy`. Its one flag then says only whether C is alike, and covers all that B holds. [The fix for a second standby](second-standby-took-unlike-ticks-for-alike.md) missed it.

**No fix was tried.** The likely one has a follower remember that its own earlier copies were not alike, which changes the stored tenure.

**Test.** `TenureTest.copiesOfAnotherWindowStayUnlikeWhenItFollowsAClusterWithItsOwn` is expected to fail. It shows the flag; `incident` was run only on real processes.

**How it ended.** A cluster that follows again gives up its copies if they were not alike: `Tenure.following` raises `knownFrom` to its own first tick. A flag in new `Follow` entries asks for that, so old ones replay unchanged. The test now passes.
