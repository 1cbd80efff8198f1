# Bugs: backups and restores

Backups, snapshots and restored clusters. [The list of areas](../README.md) explains each status.

| Entry | What went wrong | Status |
| --- | --- | --- |
| [delayed-start-runs-after-a-restore](delayed-start-runs-after-a-restore.md) | A restored cluster runs a delayed start of a ride that ended after its backup | limit |
| [full-clusters-backup-did-not-restore](full-clusters-backup-did-not-restore.md) | A full cluster's backup did not restore on the same servers | fixed |
| [backup-crashed-on-an-added-server](backup-crashed-on-an-added-server.md) | `backup --data` crashed on a young cluster that had added a server | fixed |
| [backup-of-an-unfed-successor-was-empty](backup-of-an-unfed-successor-was-empty.md) | `backup --data` of a successor that was given nothing replaced a good backup with an empty one | fixed |
| [backup-overwrote-the-authority](backup-overwrote-the-authority.md) | `backup` overwrote the file of `--ca` | fixed |
| [backup-stopped-at-one-refusal](backup-stopped-at-one-refusal.md) | `backup` stopped at one server's refusal | fixed |
| [cluster-folder-restored-in-part](cluster-folder-restored-in-part.md) | `cluster` began anew beside the data of a folder that was restored in part | fixed |
| [damaged-backup-was-restored](damaged-backup-was-restored.md) | A backup with a flipped bit restored another rider | fixed |
| [feed-resumed-decades-back](feed-resumed-decades-back.md) | After a restore with shorter ticks, a resumed feed was empty for hours | fixed |
| [force-forgot-recent-ends](force-forgot-recent-ends.md) | A forced standby forgot recent ends, and took a delayed copy for a new change | fixed |
| [old-folder-changed-a-restored-cluster](old-folder-changed-a-restored-cluster.md) | An old folder could change the servers of a restored cluster | fixed |
| [old-folder-passes-at-a-survivor](old-folder-passes-at-a-survivor.md) | An old folder changes a restored cluster if one old server still runs | fixed |
| [phone-token-died-with-a-restore](phone-token-died-with-a-restore.md) | After a restore with other ticks, phones were told that their queries had ended | fixed |
| [restore-condemned-good-disks](restore-condemned-good-disks.md) | After a restore, the next power cut condemned the restored disks | fixed |
| [restore-file-stayed](restore-file-stayed.md) | `restore.jsonl` stayed on servers in silence | fixed |
| [restore-took-rounded-ids](restore-took-rounded-ids.md) | A restore took rounded ids over their text | fixed |
| [restored-cluster-gave-a-version-again](restored-cluster-gave-a-version-again.md) | A restored cluster gave an `added_version` out again, to another rider's query | fixed |
| [resume-after-a-restore](resume-after-a-restore.md) | After a restore, a resume with no version passes to the id's previous rider | fixed |
| [snapshots-joined-histories](snapshots-joined-histories.md) | A restore of volume snapshots without one server joined two histories | fixed |
| [terms-leapt-alike](terms-leapt-alike.md) | After a restore, a group's term could be one that it had used before | fixed |
| [added-server-cannot-move](added-server-cannot-move.md) | A grown cluster that was restored on new addresses did not start | obsolete: [no-choice-between-histories](../../no-choice-between-histories.md) |
| [added-server-raised-the-lost-list](added-server-raised-the-lost-list.md) | A server of a restored cluster made the lost history's members win | obsolete: [no-choice-between-histories](../../no-choice-between-histories.md) |
| [backup-did-not-restore](backup-did-not-restore.md) | Backups made as the manual said did not start, or started under another graph | obsolete: [no-choice-between-histories](../../no-choice-between-histories.md) |
| [backup-overlooked-a-force](backup-overlooked-a-force.md) | A backup of a forced standby's folders lacked its own changes | obsolete: [no-force](../../no-force.md) |
| [backup-refused-a-returning-owner](backup-refused-a-returning-owner.md) | `backup` refused an owner that had just returned | obsolete: [no-force](../../no-force.md) |
| [backup-took-a-replaced-site](backup-took-a-replaced-site.md) | `backup` took the queries of a site that had been replaced | obsolete: [no-force](../../no-force.md) |
| [copied-cluster-waited-in-silence](copied-cluster-waited-in-silence.md) | `cluster` did not say that a copied folder needs `accept-loss` | obsolete: [no-choice-between-histories](../../no-choice-between-histories.md) |
| [counter-leap-hides-a-fork](counter-leap-hides-a-fork.md) | A counter's leap hid a lone founder's fork | obsolete: [no-choice-between-histories](../../no-choice-between-histories.md) |
| [founder-rolled-back-just-after-growth](founder-rolled-back-just-after-growth.md) | Servers that lost power just after the growth vouched for a rolled-back founder | obsolete: [no-choice-between-histories](../../no-choice-between-histories.md) |
| [ledger-kept-the-wrong-restarts](ledger-kept-the-wrong-restarts.md) | A ledger forgot a restore, and remembered restarts of a lost history | obsolete: [no-choice-between-histories](../../no-choice-between-histories.md) |
| [lone-founder-rolled-back](lone-founder-rolled-back.md) | A lone founder that is rolled back to before the cluster grew serves alone | obsolete: [no-choice-between-histories](../../no-choice-between-histories.md) |
| [lost-history-resumed-later](lost-history-resumed-later.md) | A lost history that resumed after the restore beat it | obsolete: [no-choice-between-histories](../../no-choice-between-histories.md) |
| [lost-history-under-a-fast-clock](lost-history-under-a-fast-clock.md) | A lost history that had resumed under a fast clock beat the restore | obsolete: [no-choice-between-histories](../../no-choice-between-histories.md) |
| [lost-leader-added-again-stays-unready](lost-leader-added-again-stays-unready.md) | A lost history's server that was added again while it worked stayed unready | obsolete: [no-choice-between-histories](../../no-choice-between-histories.md) |
| [lost-leader-fed-a-restored-server](lost-leader-fed-a-restored-server.md) | A lost history's leader that was added again overwrote a restored server's replica | obsolete: [no-choice-between-histories](../../no-choice-between-histories.md) |
| [lost-members-win-after-an-addition](lost-members-win-after-an-addition.md) | After going back to volumes from before a move, one addition let the lost members win | obsolete: [no-choice-between-histories](../../no-choice-between-histories.md) |
| [lost-view-only-in-the-log](lost-view-only-in-the-log.md) | A server without a control replica reported its lost queries only in its log | obsolete: [no-choice-between-histories](../../no-choice-between-histories.md) |
| [members-after-restore](members-after-restore.md) | A restored cluster counted by the members of the history that it had given up | obsolete: [no-choice-between-histories](../../no-choice-between-histories.md) |
| [moved-address-outlives-a-restore](moved-address-outlives-a-restore.md) | A server that was not restored seeks a moved server at its later address | obsolete: [no-choice-between-histories](../../no-choice-between-histories.md) |
| [old-copy-of-a-lone-founder](old-copy-of-a-lone-founder.md) | An old file copy of a lone founder made two whole disks give way | obsolete: [no-choice-between-histories](../../no-choice-between-histories.md) |
| [refilled-server-raised-the-lost-list](refilled-server-raised-the-lost-list.md) | A lost server that had been refilled made the lost history's members win | obsolete: [no-choice-between-histories](../../no-choice-between-histories.md) |
| [repair-hid-a-copy](repair-hid-a-copy.md) | A backup that needed repair passed for the original at its second start | obsolete: [no-choice-between-histories](../../no-choice-between-histories.md) |
| [restart-during-a-restore](restart-during-a-restore.md) | A restart during the restore of a rolling backup left the cluster waiting | obsolete: [no-choice-between-histories](../../no-choice-between-histories.md) |
| [retired-server-took-over](retired-server-took-over.md) | A retired server that came back from its backup took over the running cluster | obsolete: [no-choice-between-histories](../../no-choice-between-histories.md) |
| [rolled-back-founder-grew-again](rolled-back-founder-grew-again.md) | A rolled-back founder that was given a new server joined two histories | obsolete: [no-choice-between-histories](../../no-choice-between-histories.md) |
| [second-founding-served-on](second-founding-served-on.md) | A second founding served on after it had met the first | obsolete: [no-choice-between-histories](../../no-choice-between-histories.md) |
| [servers-added-after-the-backup](servers-added-after-the-backup.md) | Servers that were added after a backup ran a second cluster, or split the restored one | obsolete: [no-choice-between-histories](../../no-choice-between-histories.md) |
| [snapshots-from-before-a-move](snapshots-from-before-a-move.md) | Volumes from before a move lost their members to the history that they undid | obsolete: [no-choice-between-histories](../../no-choice-between-histories.md) |
| [stale-view-after-restore](stale-view-after-restore.md) | A server that ran through a restore kept the lost queries | obsolete: [no-choice-between-histories](../../no-choice-between-histories.md) |
