# `incident --partial` refuses a range that begins between two owners

Status: open. Found by an independent check by a model that wrote none of the product.

**How it shows.** After a forced switch, `--from` names a tick that neither cluster served. Both `--query` and `--rider` exit with 2, though an earlier `--from` gives the same ticks. No answer is wrong.

**Cause.** `Ride.legs` asks a missing tick of the history before it, but knows only those that served some of the asked ticks.

**Tried.** Adding the previous owner to those gave the same results as a longer range. It was not kept, since its test expected exact results seven ticks sooner than they came, and that was not traced.

**Test.** `KeepingEvidenceTest.aRangeThatBeginsBetweenTwoOwnersIsReadInPart`, expected to fail.
