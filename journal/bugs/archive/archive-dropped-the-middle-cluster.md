# At its second switch, the archive dropped the middle cluster

Status: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** Restarted just after the handover, it never got that cluster's last ticks, and reported none as missed.

**Cause.** It kept one list of addresses for "the successor", and replaced it at each handover.

**Fix.** `OpenHistories` looks for each history's cluster until all its ticks are written. It gives one up, and says what it lacks, once the owner has gone on for 300 ticks without a word from it.

**Cost.** An old address that hangs adds 3 s to each round meanwhile. Open streams do not wait for rounds.

**Tests.** `KeepingEvidenceTest.getsTheMiddleClustersLastTicksAfterARestartAtItsSecondSwitch`, `saysWhatItLacksOfAClusterThatIsGone`, `anArchiveOfFormat4StillFindsItsSuccessor` and `anArchiveOfFormat4MissesNothingOfTwoClustersThatAreGone`.
