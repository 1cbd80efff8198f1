# What leases, generations and a standby cost the everyday city

Leases, generations, a control checkpoint at least every 90 ticks, re-cut maps and the flood guard all touch the running cluster, and none had been timed. A standby had followed only small fleets.
All runs are on a quiet virtual AMD EPYC of 32 cores, with seeds that nothing was tuned to.

## Against the last release

Five pinned servers of 4 cores. Old is e565b5a and new is 3afdc3e6, run in turn. The 95 ticks cross a control checkpoint and three of the 30 s periods at which a map is re-cut; neither was counted.

```sh
benchmarks/pinned.py --graph build/graphs/everyday-1 --servers 5 --cores 4 --warmup 30 --ticks 95 -- \
  --scenario everyday --mobile-delay --vehicles 2000000 --queries 50000 --samples 10 --seed 80417
```

| Run | Exact and on time | Saved | p50, ms | p99, ms | Acknowledgement p50 / p99, ms | Matching, cores | All, cores | Peak RSS, MB | Stale ticks in the warm-up |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Old 1 | 100% | 100% | 248 | 418 | 82 / 151 | 4.91 | 7.99 | 4,345 | 2 |
| New 1 | 100% | 100% | 232 | 362 | 80 / 139 | 4.84 | 7.82 | 4,477 | 3 |
| Old 2 | 100% | 99.9992% | 218 | 322 | 78 / 135 | 4.46 | 7.00 | 4,477 | 2 |
| New 2 | 100% | 100% | 214 | 301 | 78 / 136 | 4.34 | 6.88 | 4,735 | 2 |
| Old 3 | 100% | 100% | 226 | 365 | 79 / 140 | 4.74 | 7.43 | 4,604 | 2 |
| New 3 | 100% | 100% | 223 | 326 | 79 / 139 | 4.51 | 7.27 | 4,631 | 2 |

Every sample was right. The new medians of latency and CPU lie within the old range, so these runs show neither a cost nor a gain. Peak RSS was 30 to 260 MB higher in each pair, which was not traced.
Both builds use more CPU than in [the runs of 32 ticks](cost-of-0.4.0.md), which ended as the windows filled.

## A killed server

One run at 8cc09705, on the same five servers, with `--ticks 35 --faults crash:shard:10 --gap 45`, 30 samples and seed 80412. A shard's leader went silent, and started again 10 s later.

| Exact and on time | Saved | p50, ms | p99, ms | All, cores |
| --- | --- | --- | --- | --- |
| 98.75% of 80 ticks | 100% | 246 | 782 | 8.11 |

Every result of one tick was `incomplete`, none was late, and the return cost nothing. All samples were right, 16 of them in or just after that tick or the cold start.

## A standby and a switch

Two runs at 8cc09705, as `benchmarks/scorecard standby --samples 30` plays them. Five servers of 3 cores with five shards are followed by four of 3 cores with eight shards, on the same map, and `bench` has five cores and all nine addresses.
The 32 cores hold no two clusters of the usual size. After 30 ticks of warm-up and 85 more, `switch` runs, and the load goes on for 70. The lag is a standby server's metric, read once a second.

| Seed | Lag p50 / max, ms | Command to T, s | Exact and on time | Saved | p50, ms | p99, ms | p99 of T − 1 and T, ms | Cores: old | Standby | Stale ticks in the warm-up |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 80411 | 216 / 377 | 35 | 100% | 100% | 326 | 647 | 664, 416 | 6.3 | 6.9 | 5 |
| 80413 | 207 / 305 | 34 | 100% | 100% | 319 | 500 | 537, 461 | 6.2 | 7.0 | 4 |

No result was stale and no timely position was refused, either while the standby followed or across the switch. All samples were right. Half went to the cold start; the rest are evenly spread, which puts three after T.
Cores are means over all 155 measured ticks. The standby matches too, so it needs as much CPU as the cluster that it follows.

The median is 100 ms above the first table's, and the cold start is two ticks longer; in the first run it also refused 0.09% of one tick. No run had servers of 3 cores without a standby, so the standby's part in that is unknown.
Another map, plain HTTP through a load balancer, and a delay between the sites were not tried at this load.
