# `incident --partial` refused a range that begins between two owners

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** After a forced switch, `--from` named a tick that neither cluster served. Both `--query` and `--rider` exited with 2, though an earlier `--from` gave the same ticks. No answer was wrong.

**Cause.** `Ride.legs` asks a missing tick of the history before it, but knew only those that served some of the asked ticks.

**Fix.** With `--partial` and no `--history`, the previous owner is added to those. The results equal those of a longer range. A range with no served tick at all is still refused, and the message names the missing ticks.

**Wrong guess.** The first test expected exact results one window after the new owner's first tick. A result needs 2W - 1 ticks, since the oldest place in its window can be W - 1 ticks stale, so the product was right.

**Cost.** One more read of a file of queries.

**Tests.** `KeepingEvidenceTest.aRangeThatBeginsBetweenTwoOwnersIsReadInPart`. `aRideThatARestoreRevivedIsNotReadPastItsEnd` checks that such a range revives no ride.
