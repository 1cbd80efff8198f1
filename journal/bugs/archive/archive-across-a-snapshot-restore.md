# After a restore of volume snapshots, `incident` gave another rider's results

Status: obsolete. See [archive-by-shard](../../archive-by-shard.md).

> **Overturned.** The archive compares no ticks. The cluster marks those that it leapt over, and `incident` refuses them. See [archive-by-shard](../../archive-by-shard.md).

Found by an independent check, by a model that wrote none of the product. A query's id went to another rider after the snapshots. For ticks well after the restore, `incident` wrote that rider's results and exited with 0.

**Cause.** The archive knew a restore only by `history`, which snapshots of one moment leave as it was. It asked only for the queries that had changed, so it never heard that the old one stood again.

**Fix.** At its start, and after any pause of 2 s more than a tick, it reads all queries afresh. It also exports its newest tick with positions again, and begins another history if that differs. The pause is timed because an export outlasts a short outage without an error.

**Still open.** An archive that holds none of the lost positions, such as one that is begun after the restore, takes the lost ticks for empty ones. The cluster's disks are byte for byte those after a power cut, and no witness is left.

**A design that lost.** Changing `history` at every restart of all servers would close that. But `incident` would then refuse any span with a power cut in it, though nothing was lost.

Two narrower designs were worked through, and not built. Both refuse only ticks that the archive fetched after the fact.

| Doubt the ticks | Why not |
| --- | --- |
| In a run with no position at all | A new cluster before its first sender has such a run, and so has a small fleet at rest. Plain use would be refused, and the ticks that were open at the snapshot would still pass with part of their positions. |
| From before the longest-running server started | No server tells its start, or knows the others'. It would refuse after every power cut that also stopped the archive, and a snapshot with memory would keep its start. |

No exact fix is possible: an archive that begins after the restore gets the same replies as one that begins after a power cut at the snapshot's moment, where its answer is right.

**Cost.** A pause costs one more exported tick, and a new file. On a manual clock whose ticks take over 3 s that is a file for each tick, which packs worse. A start decodes the newest file.

**Tests.** `RolledBackClusterTest`. Its `anArchiveThatIsBegunAfterItIsNoEvidenceOfTheLostTicks` is expected to fail.
