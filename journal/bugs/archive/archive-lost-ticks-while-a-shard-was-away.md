# While one shard was away for over 225 ticks, a running archive lost the other shards' positions

Status: obsolete. See [lease](../../lease.md).

**Overturned:** the archive reads each shard by itself, so no ticks are held back. See [leases](../../lease.md).

Found by an independent check, by a model that wrote none of the product. Two of five servers that shared one shard were paused for 400 ticks, and the other shards went on acknowledging.
The archive then missed 146 ticks with 2,242 acknowledged positions. It says so, and `incident` refuses those ticks. **Fixed for absences of up to 600 ticks, and open beyond.**

**Cause.** An export gives only whole ticks, so it waits at the first that the absent shard has not sealed. Retention is by shard: the absent one keeps its ticks, and the others went on dropping theirs.

**Fix.** `Holdback`: once a server has seen a shard without a leader for 30 ticks, and until 65 s after that ends, the entries that it proposes give a `published` that is 375 ticks older.
Replicas already work out what to drop from that field, so they still agree, and no format changes. Old ticks keep their vehicles' room and take disk. So a shard holds nothing back once it has
half the vehicles that it has room for, or once a replica announces under a tenth, or four reserves, of its disk free. Admission and the disk's reserve therefore never see the difference.

**What stays open.** Ticks are still missed:

- after 600 ticks, or after 225 where a shard lacks that room;
- if a server that has not yet watched for 30 ticks, as after a restart, leads a healthy shard;
- if the archive cannot come within 225 ticks of the present in the 65 s after the return;
- where the absent shard waits out an unproven restart, since it then gives up its own ticks from before, on purpose.

**Designs that were weighed, and not built.**

- Holding ticks for as long as the shard is away. Disk, the time to replay a replica and the time for which a rider's positions are kept would have no bound.
- An archive that takes ticks shard by shard. This would end the bound, since the waiting positions would lie on the archive's disk. It needs an export of one shard, a reader for each beside the limit
  of four exports on a server, and parts of ticks on disk that must never be joined across a restore. That was too much new code to be checked before the release.

**Cost.** During such a fault positions stay on disk up to 375 ticks longer, and a replica takes up to 2.7 times the disk and the time to replay. Nothing changes while every shard has a leader.

**Test.** `AbsentShardTest`. Its `howeverLongItWasAway` is expected to fail.
