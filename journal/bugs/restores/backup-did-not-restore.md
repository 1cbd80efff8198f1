# Backups made as the manual said did not start, or started under another graph

Status: obsolete. See [no-choice-between-histories](../../no-choice-between-histories.md).

The mechanism that this describes is gone: see [no choice between histories](../../no-choice-between-histories.md).

**Found by** two independent checks, by models that wrote none of the product.

**How it showed.** `DATA/raft`, restored alone, was taken under another road graph, and its positions were read as other places. If the founders had retired it never started.
Copies made one server at a time waited for servers that were running.

**Cause.** The stamp and the list of members lay beside `raft`. A later copy had seen higher counters of the earlier ones, which then counted as lost disks.

**Fix.** Both files are in `raft`, and move there at the first start. When every voter of a group answers from a copy, the newest copy stands. A shard that has lost all its replicas can begin anew with `accept-loss`; it used to wait for good.

A stamp or ledger that could not be read was also taken for a lost one, and overwritten. Only a missing or damaged one is now; any other error stops the start.

**A fix that went too far.** At first the newest copy stood in any cluster. Another independent check restored five servers so: shards went on from tick 14 and the control group from tick 20, with no word of a loss.
Now that holds only where every server is a voter, and other groups ask for `accept-loss` (`FenceTest.copiesFromDifferentTimesNeedTheOperatorIfALaterOneMayLieElsewhere`).

**Limit.** A copy of `raft` alone that an earlier release made has no stamp, so nothing can check its graph.

**Tests.** `RestoreTest.aBackupOfOneServerAfterAnotherStartsFromItsNewestCopy` and `aBackupOfFiveServersOneAfterAnotherWaitsForTheOperator`, `DataStampTest`, `MemberFileTest`, `DiskTrustTest.aLedgerThatCannotBeReadIsNotTakenForLost`.
