# The city with names

**The questions.** Do numeric ids cost more than in 0.6.0, now that any id may be a name? And do five servers hold the city with a UUID for every vehicle and ride?

The load is the everyday city on five pinned servers of 4 cores, with 60 ticks of warm-up and 60 measured, on a virtual AMD EPYC that ran nothing else. The two sides of each table ran in turn.

```sh
benchmarks/pinned.py --graph build/graphs/everyday-1 --servers 5 --cores 4 --warmup 60 --ticks 60 -- \
  --scenario everyday --mobile-delay --vehicles 2000000 --queries 50000 --seed SEED --samples 16 [--names]
```

Every run below was 100% exact and on time, saved 100% of its timely positions, and had 16 samples equal to the oracle.

## Numbers, against 0.6.0

Seed 4127.

| | Cores in all | Matching | p99, ms |
| --- | --- | --- | --- |
| 16a7ad5a | 6.12, 5.48 | 3.26, 3.07 | 434, 287 |
| cb02bad5 | 5.39, 5.34 | 2.95, 2.94 | 301, 287 |

Nothing shows a cost, or a gain: the first run waited 100 s for its host. A third run of each was cut off at a limit of 230 s, where the others took 187 to 214, and printed nothing. The cause is not known.

## Names, against numbers

Seed 5231, at 1d834172.

| | Cores in all | p99, ms | Acknowledgement p99, ms | Heap, GB | Disk, GB a server | Refused as late in the warm-up |
| --- | --- | --- | --- | --- | --- | --- |
| Numbers | 5.34, 5.65, 5.51 | 322, 330, 301 | 154, 154, 152 | 1.4 to 2.0 | 0.73 | 0; 2,000; 0 |
| Names | 8.96, 8.11, 7.24 | 668, 485, 383 | 320, 232, 211 | 2.3 to 2.7 | 1.14 | 494,721; 19,155; 619,000 |

The first two runs with names waited 25 and 20 s for their host, and the others under 4. Nearly all of the added CPU is outside matching. [A small run](../names-in-the-log.md) had predicted 1.5 cores more, and the city took 1.7 to 3.6.

A cold cluster is worse off with names: 3 or 4 ticks of the warm-up were stale, against 1. Those runs also checked 1,000 to 16,010 fewer of 6,967,883 results, with no gap reported. That was not traced.

## A killed server

`benchmarks/scorecard crash --seed 7351 --samples 24` kills a shard's leader. It ran once for each, with numbers, on a virtual Xeon. Other work was ending on that machine during the first run's warm-up.

| | Results lost, in ticks' worth | Timely positions saved | Process CPU a tick | Samples equal to the oracle |
| --- | --- | --- | --- | --- |
| f290bca5 | 0.71 | 100% | 6.80 s | 24 of 24 |
| 16a7ad5a | 0.31 | 99.992% | 6.79 s | 24 of 24 |

Different servers were killed. In the first, a survivor took 1.1 s to load its new paths, and in the second 0.5 s. [With the same victims](bad-hours.md#is-a-crash-dearer-than-in-060), the two builds lose the same.
