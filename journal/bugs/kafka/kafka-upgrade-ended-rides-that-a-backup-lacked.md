# The upgrade ended running rides that a restored cluster lacked

Status: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** A backup of 0.6.0 was restored by 0.7.0. A ride that had started after the backup never ran again, not even after a reset of the sink's offsets, and had no dead letter. A new, empty cluster lost every running ride so.

**Cause.** `RidesUpgrade` took a start that the old sink had made, and that had no query, for a ride that was ended over HTTP. It sent an end with the start's time, which wins for good. Its floor, an hour before the newest mark, expired the older starts, and a replacement that the backup lacked was dated as made.

**Fix.** The cluster's own queries must show that it saw a start. Either it has a query that the old sink added over a minute later, or the id's newest query has a tick after the start's mark. The floor rises only as far as the first kind of proof.
Asking the cluster when it was restored lost: that says nothing of a new cluster, or of one that was restored while the old one still ran.

**Cost.** One request for each ride of the last minute. A ride that was ended over HTTP, whose query is forgotten, and after which no running ride began, is started again by a reset. The cluster then has no trace of it.

**Test.** `RidesUpgradeTest.aRideThatARestoredOrNewClusterLacksIsStarted`, `alsoIfTheBackupHasAnEarlierRideOfItsId` and `aReplacementThatTheBackupLacksIsMade`.
