# An old file copy of a lone founder made two whole disks give way

Status: obsolete. See [no-choice-between-histories](../../no-choice-between-histories.md).

The mechanism that this describes is gone: see [no choice between histories](../../no-choice-between-histories.md).

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** A cluster grew from one server to three. After a power cut the founder's data and configuration came back from a file backup of before that, and it started first. Acknowledged queries and positions were set aside on the other two, and nothing asked for `accept-loss`.

**Cause.** A lone copy went on by itself if the configuration's folder showed no growth, but that folder can come from the same backup. Going on counted as a restore, which raises the disk's counter and the list of members past all that the others saw.

**Fix.** Every lone copy waits for a call or for `accept-loss`. The guess from the configuration is gone.

A rolled-back volume whose log or vote file needed repair counted as a restore too. Such a repair still changes `history`, but carries no time, so it overtakes nobody.

**Rejected.** Letting the copy serve and give way later, as a volume snapshot does, loses what it acknowledges meanwhile. A copy can tell that it is one, so it need not.

**Cost.** To restore or move a cluster of one server, the operator creates `accept-loss`.

**Tests.** `FoundedOnceTest.aFileBackupOfALoneFounderWithItsConfigurationWaitsForTheOthers` and `aRepairOfARolledBackFounderIsNoRestore`.
