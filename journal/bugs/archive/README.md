# Bugs: the archive

The archive of positions, and `incident`. [The list of areas](../README.md) explains each status.

| Entry | What went wrong | Status |
| --- | --- | --- |
| [archive-away-for-over-200-ticks](archive-away-for-over-200-ticks.md) | An archive that is away for over 200 ticks misses some for good | limit |
| [refusals-gave-ticks-and-paths](refusals-gave-ticks-and-paths.md) | An agent was refused in tick numbers, with the server's path | fixed |
| [time-to-come-was-a-gap](time-to-come-was-a-gap.md) | A time that was to come was taken for a gap | fixed |
| [cut-stream-passed-for-its-end](cut-stream-passed-for-its-end.md) | Behind a proxy that speaks HTTP/1.0, a restart stopped shards of the archive for good | fixed |
| [hole-noted-before-its-ticks-were-synced](hole-noted-before-its-ticks-were-synced.md) | A power cut could lose the ticks before a hole, unreported | fixed |
| [archive-kept-its-first-certificate](archive-kept-its-first-certificate.md) | The archive served its first certificate until it was restarted | fixed |
| [archive-paged-after-longer-ticks](archive-paged-after-longer-ticks.md) | A working archive paged as stopped after a restore with longer ticks | fixed |
| [large-case-could-kill-the-archive](large-case-could-kill-the-archive.md) | A large case could get the archive killed | fixed |
| [large-case-was-cut-off](large-case-was-cut-off.md) | A case within the limit was cut off after its 200 | fixed |
| [archive-asked-reused-hosts-with-an-old-token](archive-asked-reused-hosts-with-an-old-token.md) | On reused hosts, the archive asked the new cluster only with a retired folder's token | fixed |
| [archive-away-at-a-switch](archive-away-at-a-switch.md) | An archive that was away at a switch lost the old cluster's last ticks | fixed |
| [archive-away-for-two-switches](archive-away-for-two-switches.md) | An archive that was away for two switches missed ticks | fixed |
| [archive-dropped-the-middle-cluster](archive-dropped-the-middle-cluster.md) | At its second switch, the archive dropped the middle cluster | fixed |
| [archive-files-had-no-checksum](archive-files-had-no-checksum.md) | The archive's small files had no checksum | fixed |
| [archive-kept-expired-ticks-again](archive-kept-expired-ticks-again.md) | A restarted archive kept expired ticks again | fixed |
| [archive-kept-to-a-refused-token](archive-kept-to-a-refused-token.md) | The archive kept to a refused token, though another folder had a good one | fixed |
| [archive-lost-ended-queries](archive-lost-ended-queries.md) | An archive that was down for 150 ticks lost queries for good | fixed |
| [archive-mixed-histories](archive-mixed-histories.md) | An archive mixed clusters and histories, and incident then wrote wrong results | fixed |
| [archive-needed-a-removed-ca-file](archive-needed-a-removed-ca-file.md) | Once a cluster's folder was gone, the archive exited at its next new address | fixed |
| [archive-on-a-full-disk](archive-on-a-full-disk.md) | An archive whose disk had filled never ran again | fixed |
| [archive-stopped-reading-folders](archive-stopped-reading-folders.md) | Once one cluster's folder was gone, the archive read no other's tokens | fixed |
| [archive-stopped-with-its-first-servers](archive-stopped-with-its-first-servers.md) | The archive stopped in silence once its first servers were replaced | fixed |
| [archive-took-an-outage-for-a-refusal](archive-took-an-outage-for-a-refusal.md) | The archive exited in an outage, for an old folder's revoked token | fixed |
| [archive-with-a-small-window](archive-with-a-small-window.md) | With a small window, an archive that was away for under 200 ticks lost some | fixed |
| [empty-file-hid-ticks](empty-file-hid-ticks.md) | An empty file hid ticks that the archive had | fixed |
| [hole-covered-the-whole-ride](hole-covered-the-whole-ride.md) | `incident` named no hole that covered the whole ride | fixed |
| [idle-archive-deleted-nothing](idle-archive-deleted-nothing.md) | An archive deleted nothing while the manual clock stood still | fixed |
| [incident-refused-a-watched-outage](incident-refused-a-watched-outage.md) | `incident` refused an outage that the archive had watched | fixed |
| [incident-refused-held-ticks](incident-refused-held-ticks.md) | `incident` refused ticks that a successor had held | fixed |
| [partial-incident-between-owners](partial-incident-between-owners.md) | `incident --partial` refused a range that begins between two owners | fixed |
| [recurring-holes-paged-nobody](recurring-holes-paged-nobody.md) | Holes that recurred paged nobody | fixed |
| [refused-archive-had-deleted](refused-archive-had-deleted.md) | An archive that was refused had already deleted another cluster's evidence | fixed |
| [rotation-shut-out-the-archive](rotation-shut-out-the-archive.md) | Rotating `all` shut the archive out until the servers had the file | fixed |
| [shrunken-fleet-was-one-hole](shrunken-fleet-was-one-hole.md) | After the fleet had shrunk, `incident` called a whole ride a hole | fixed |
| [wrong-clock-erased-the-archive](wrong-clock-erased-the-archive.md) | A wrong clock on its machine erased the archive | fixed |
| [archive-across-a-snapshot-restore](archive-across-a-snapshot-restore.md) | After a restore of volume snapshots, `incident` gave another rider's results | obsolete: [archive-by-shard](../../archive-by-shard.md) |
| [archive-believed-an-old-status](archive-believed-an-old-status.md) | On the manual clock, an old status made an archive answer for ticks from before a restore | obsolete: [archive-by-shard](../../archive-by-shard.md) |
| [archive-dropped-a-standby-for-its-address](archive-dropped-a-standby-for-its-address.md) | The archive dropped a standby whose given address another cluster had taken | obsolete: [no-force](../../no-force.md) |
| [archive-forgot-a-standbys-servers](archive-forgot-a-standbys-servers.md) | The archive forgot a standby's new servers, and missed a forced switch | obsolete: [no-force](../../no-force.md) |
| [archive-lost-ticks-while-a-shard-was-away](archive-lost-ticks-while-a-shard-was-away.md) | While one shard was away for over 225 ticks, a running archive lost the other shards' positions | obsolete: [lease](../../lease.md) |
| [archive-silent-beside-a-replaced-site](archive-silent-beside-a-replaced-site.md) | An archive raised no alarm beside a replaced site | obsolete: [no-force](../../no-force.md) |
| [archive-stalled-after-an-old-backup](archive-stalled-after-an-old-backup.md) | After an old backup was restored, the archive stalled in silence | obsolete: [archive-by-shard](../../archive-by-shard.md) |
| [held-ticks-outlive-their-queries](held-ticks-outlive-their-queries.md) | While a shard is away, a busy cluster keeps ticks for the archive but forgets their queries | obsolete: [archive-by-shard](../../archive-by-shard.md) |
| [incident-forgot-the-old-site](incident-forgot-the-old-site.md) | After a forced switch, `incident` gave the other site's results | obsolete: [no-force](../../no-force.md) |
| [manual-clock-served-ticks-twice](manual-clock-served-ticks-twice.md) | On the manual clock, `incident` gave the lost history for ticks that were served again | obsolete: [archive-by-shard](../../archive-by-shard.md) |
| [new-archive-after-a-restore](new-archive-after-a-restore.md) | An archive that was first started after a restore gave wrong evidence | obsolete: [archive-by-shard](../../archive-by-shard.md) |
| [partial-incident-across-force](partial-incident-across-force.md) | `incident --partial` refused a ride across a forced switch | obsolete: [no-force](../../no-force.md) |
| [replaced-site-withheld-its-queries](replaced-site-withheld-its-queries.md) | A replaced site never gave the archive its last queries | obsolete: [no-force](../../no-force.md) |
