# A ledger forgot a restore, and remembered restarts of a lost history

Status: obsolete. See [no-choice-between-histories](../../no-choice-between-histories.md).

The mechanism that this describes is gone: see [no choice between histories](../../no-choice-between-histories.md).

**Found by** an independent reading by a model that wrote none of the product. Both show in tests.

**How it showed.** Sixteen power cuts pushed a restore out of the ledger, so a server that returned later could lose its entries with no report.
And a server that had given its replica away in a lost history still knew that history's restarts. Once it had a replica again, a good one that started asked it, and set itself aside.

**Cause.** All restarts shared sixteen places, and outlived the replica that they came with.

**Fix.** Restores and accepted losses have sixteen places of their own. A new replica knows only the restarts that come with its checkpoint.

**Not covered.** A restore of snapshots from one moment is a power cut to the ledger, and is forgotten after sixteen more.

**Tests.** `RestoreTest.powerCutsDoNotPushARestoreOutOfTheLedger` and `aNewReplicaPassesOnNoRestartOfAHistoryThatItsServerOnceHeld`.
