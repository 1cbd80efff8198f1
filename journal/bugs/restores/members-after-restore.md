# A restored cluster counted by the members of the history that it had given up

Status: obsolete. See [no-choice-between-histories](../../no-choice-between-histories.md).

The mechanism that this describes is gone: see [no choice between histories](../../no-choice-between-histories.md).

**Found by** an independent check by a model that wrote none of the product.

**How it showed.** A server was added and retired after a backup, and left running. The restored cluster looked well, but `add-server` exited with 0 and the new server never joined.
If a founder had been replaced too, two restored servers dropped the third and waited for it.

**Cause.** Servers take any list of members with a higher version, from anyone. The restored control group's own versions were lower, so its changes were ignored.

**Fix.** A list is taken only from a server that is in it. Other servers that were not restored may hold replicas, so the control leader takes up a list that is newer than its own. After a restore it also
raises the version to the time of the restore, which no list from before can reach. That was [not enough](servers-added-after-the-backup.md).

**Tests.** `FoundingTest.aRetiredServersListIsNotTaken`, `RestoredClusterTest.theControlGroupTakesUpMembersThatOnlyTheServersRemember`.
