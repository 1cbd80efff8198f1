# A server that had missed a change of members could not rejoin

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** A server was down while three were added and one retired. At its return the one other member that it knew was down. It ignored the three that ran, and advised a restore.

**Cause.** It took a newer list from an unknown sender only if every member that it knew had been replaced, because that sender could be a retired server on an old disk.

**Fix.** It also takes a list that two unknown senders have, since only one disk may be an old one.

**Not covered.** If a single unknown server is all that runs, it still waits for a second.

**Cost.** None.

**Test.** `MissedChangeTest`.
