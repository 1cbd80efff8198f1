# `init --standby-of` took an old owner's folder for a standby's

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** Two sets of machines were used in turn, and `--out` named the first cluster's folder again. `init` said that it had been written before, and gave the steps to found it. On empty disks those made a second owner, which acknowledged positions that the real one lacked.

**Cause.** `init` took any folder of the same line and hosts for a repeat. That check is meant for `cluster --standby-of`, which resumes an old cluster with its data and then orders it to follow.

**Fix.** For `init`, the folder's origin must be the named cluster, and no backup of it.

**Cost.** None. An old cluster that has its data follows by `switch --only-follow`, as the refusal says.

**Test.** `SwitchCommandTest.onlyAFolderThatWasWrittenToFollowThatClusterPassesForARepeat`.
