# A wrong clock on its machine erased the archive

Status: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** Started with a clock eight days ahead, it deleted a ride that was a minute old, and never fetched it again.

**Cause.** Files' times were compared with the local clock.

**Fix.** `Expiry` dates a file by its last tick, and takes the earlier of the cluster's time and its own. It prints what it deletes. It also notes what has expired before it deletes, so a crash between the two no longer keeps those ticks again.

**Not covered.** The manual clock's ticks are no times, and a history that ended before format 4 has no tick length. Those go by their files' times, judged by both clocks, so a file that was written under a slow clock expires early.

**Cost.** Nothing expires while no cluster answers.

**Tests.** `KeepingEvidenceTest.itsOwnClockAloneDeletesNothing`, `theClustersClockAloneDeletesNothing` and `aDeletionThatIsCutShortHasNotedWhatExpired`.
