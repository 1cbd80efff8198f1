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

The costs in availability are in each bug's entry. The largest is [the wait for proof](bug-rolled-back-disk.md).
