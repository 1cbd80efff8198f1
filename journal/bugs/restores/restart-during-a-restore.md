# A restart during the restore of a rolling backup left the cluster waiting

Status: obsolete. See [no-choice-between-histories](../../no-choice-between-histories.md).

The mechanism that this describes is gone: see [no choice between histories](../../no-choice-between-histories.md).

**Found by** reading, and by an independent check by a model that wrote none of the product.

**How it showed.** Three copies were taken one after another, and restored. One server was restarted before its groups had resumed. It then called its files lost, and every group asked for `accept-loss`. Nothing was lost.

**Cause.** A ledger stopped being a copy once a majority had checked it. If that majority lacked the youngest copy, the next start learned that the disk was outdated, and took it for a rolled-back volume.

**Fix.** It stays a copy until one of its replicas has been vouched for. By then its counter has leapt past all that the other copies saw.

A power cut just after a group had resumed left it waiting too, if only one ledger had recorded that. An outdated copy whose log ends in a restore's term now counts as a current one.

**Rejected.** Clearing that doubt as soon as the group decides to go on would let two older copies go on without the newest.

**Cost.** A lone copy that restarts before it has resumed needs `accept-loss` again.

**Tests.** `RestoreTest.aCopyThatRestartsBeforeTheRestoreHasEndedIsStillACopy` and `aRestoreThatOnlyOneLedgerHasRecordedGoesOnAfterAPowerCut`.
