# The archive reads each shard by itself

## The problem

The archive read whole ticks, so one absent shard stopped it while the other shards' ticks and the ended queries expired. Holding ticks back for it only moved the limit.
It also guessed at restores by comparing a digest of its last tick, and took the ticks that a rollback had emptied for evidence if it had not been running. A standby needs the same ticks, within half a tick of their seal.

## The stream

`GET /v1/log/shards/{shard}` marks each tick whole, leapt, away or gone.

| Choice | Why |
| --- | --- |
| One mark stands for a run of away or gone ticks | With a frame for each, `from=0` is 1.8 billion frames. The old archive found the log's start by halving, with a whole tick read at each probe. |
| The newest two ticks are read at live priority, after the regions' reads; older ones in the background | Background threads share a queue with checkpoints and yield to saving. Catching up at live priority would take a core from matching for seconds. Only this form was measured. |
| A stream is tied to a tenure | A cluster that has handed over can follow its successor. A reader that reconnected would take the copies for its own ticks. |
| The reader uses the cluster's names for its servers only if it was given one of them | Behind a load balancer they may lead elsewhere, and it would send its token there |

## The files

| Option | Verdict |
| --- | --- |
| Shards' frames mixed in one file | Not built. Each shard's code depends on its previous tick, so a late fill needs a file of its own anyway, and all shards would share a lock. |
| **A series of files for each shard, and one for the queries** | A fill is one more file, and no format changes but the names. A small file lists the ticks that are still awaited, so a restart asks for them too. |

A file of queries speaks only for its own ticks, and a new one begins after any pause of 2 s. So a rollback that revives a query needs no detection.

## Which leaps `incident` refuses

A rollback of all disks equals a power cut, so the cluster can only say that it leapt over ticks. Refusing every leap would refuse each election. `incident` refuses an asked tick if all shards leapt over it for more than 2 s,
unless the archive was up to date as they stopped, and the cluster still has the tick before as whole. The price: if the archive is down during a full restart, the ticks of that restart are refused, though nobody was served them.

## Cost

One server with five shards, `bench --scenario everyday` with 300,000 vehicles, both archives and a third reader of one shard, all on three cores of a busy AMD EPYC. 120 ticks, one run.

| | 0.4.0 | By shard |
| --- | ---: | ---: |
| Bytes a position | 1.246 | 1.250 |
| ns of CPU a position | 127 | 166 |
| Resident MB | 680 | 280 |
| `incident` over 91 ticks, s | 7.0 | 6.4 |

Both gave the same files, byte for byte. The difference in CPU is 11 ms a tick. In their first minute with 40 vehicles the two took 8 and 33 ms a tick, so it is probably a cost of each shard and tick, not of each position. It was not profiled.
The third reader had a tick 25 ms after its close at the median, and 71 ms at worst. All results were exact and on time. The city was not measured.

## What only real processes showed

- For its first minute a shard keeps every tick since 1970, because its first seal covers them. The first archive read 37,000 empty ticks. A young shard's export now starts a little before its first position.
- The handover itself fixes the old cluster's last tick, and the list of queries was refused from then on. `incident` refused every ride across a switch, for that one tick.
- The archive forgot that it had been waiting when its connection broke, so it refused a power cut that it had seen.

## Corners in 0.7.0

Where ticks and queries are both missing, `incident --partial` counts a query as standing only if the archive has it again later, and knows of no earlier end.
The files are `shard-S.TICK.ticks`, `queries.TICK.ticks`, and `part-S.TICK.ticks` for a part of one tick. The archive uses a rotated secret too, until that is removed.
