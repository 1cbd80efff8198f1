# The city through a killed leader, after 0.8.0's first fixes

The fixes changed how positions are stored and how events are encoded, so the main job was run once on them: `benchmarks/scorecard crash --seed 11`.
Five servers of 4 cores and a sender of 8 had an otherwise idle virtual AMD EPYC. A shard's leader crashed 20 ticks after the warm-up, and was away for 10 s. No earlier build ran beside it.

| The everyday city: 2M vehicles, 50,000 queries, 80 ticks | |
| --- | --- |
| Exact and on time | 100% of 4,680,201 |
| Saved | 100% of 144,249,623 that were sent in time |
| Close to receipt | p50 324 ms, p99 598 ms |
| Cores | 4.5 matching, 8.6 in all |
| Equal to the oracle | 60 of 60 samples, 32 of them in or just after a disturbance |

The first two ticks of the warm-up were stale.
