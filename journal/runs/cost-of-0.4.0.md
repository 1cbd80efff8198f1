# What the fixes of 0.4.0 cost

The everyday city on five pinned servers of 4 cores, on a quiet virtual AMD EPYC of 32 cores. Old is 49c645b and new is 2c541c7, run in turn:

```sh
benchmarks/pinned.py --graph build/graphs/everyday-1 --servers 5 --cores 4 --warmup 30 --ticks 32 -- \
  --scenario everyday --mobile-delay --vehicles 2000000 --queries 50000 --samples 10
```

| Run | p50, ms | p99, ms | Acknowledgement p50 / p99, ms | Matching, cores | All, cores | Stale ticks in the warm-up |
| --- | --- | --- | --- | --- | --- | --- |
| Old 1 | 207 | 299 | 81 / 146 | 3.59 | 6.63 | 2 |
| New 1 | 215 | 297 | 81 / 140 | 3.89 | 6.91 | 3 |
| Old 2 | 187 | 249 | 78 / 136 | 3.40 | 6.00 | 2 |
| New 2 | 198 | 313 | 79 / 138 | 3.61 | 6.41 | 2 |
| Old 3 | 213 | 369 | 79 / 139 | 3.82 | 6.77 | 2 |
| New 3 | 202 | 303 | 80 / 138 | 3.70 | 6.62 | 2 |

Every run had 100% of its results exact and on time, saved every timely position after the warm-up, and had its ten samples right. The new medians lie within the old range,
so these runs show no cost in speed. More paths moved in a tick: 4,600 to 9,100, against 2,400 to 4,400. That was not traced. Clean traffic, larger clusters and faults were not timed.

The same again later, with 41e61cc as the new one:

| Run | p50, ms | p99, ms | Acknowledgement p50 / p99, ms | Matching, cores | All, cores | Stale ticks in the warm-up |
| --- | --- | --- | --- | --- | --- | --- |
| Old 1 | 206 | 307 | 80 / 143 | 3.69 | 6.70 | 2 |
| New 1 | 203 | 348 | 79 / 138 | 3.66 | 6.48 | 2 |
| Old 2 | 193 | 240 | 79 / 137 | 3.62 | 6.40 | 2 |
| New 2 | 202 | 358 | 79 / 139 | 3.78 | 6.63 | 2 |
| Old 3 | 223 | 315 | 80 / 140 | 3.79 | 6.73 | 3 |
| New 3 | 198 | 248 | 79 / 136 | 3.68 | 6.46 | 2 |

All results were again exact and on time, and all samples right. Old 3 refused 1,999 timely positions as late, and New 2 refused 1,524 in its warm-up. The new median p99, 348 ms, is above these three old runs,
though under the 369 ms of an earlier one. With 32 ticks it is about the slowest tick's, so a cost is neither shown nor ruled out.

The costs in availability are in each bug's entry. The largest is [the wait for proof](../bugs/replication/rolled-back-disk.md).
