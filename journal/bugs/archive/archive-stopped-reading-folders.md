# Once one cluster's folder was gone, the archive read no other's tokens

Status: fixed. Found by an independent check by a model that wrote none of the product.

**How it showed.** `archive --cluster old --cluster new` ran through a switch, and the old folder was deleted, as the manual says. At the next rotation the archive got 401, and exited after 100 ticks. Its restart would have failed on the missing folder.

**Cause.** All folders were read in one step. Any failure counted as an edit under way, so every old token stayed, without end and without a word.

**Fix.** `GivenWays` reads each folder by itself, and says once that one cannot be read. An archive that has a history starts with the folders that are left. An empty one still refuses, since the name may be mistyped. It costs nothing.

**Test.** `FindingClustersTest.goesOnReadingOneFolderOnceAnotherIsGoneAlsoAfterARestart`.
