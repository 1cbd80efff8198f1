# The full city on one machine

Five server processes and the load generator share one virtual machine (AMD EPYC, 32 cores, 125 GiB), without TLS.
Nothing else ran in it, but its host had other tenants. "Host wait" is how long its cores waited for the host's during
a run, summed over the cores.

    ./tailwatch graph generate --intersections 500000 --seed 1 --out city
    ./tailwatch graph index city
    ./tailwatch bench --graph city --servers 5 --vehicles 2000000 --queries 50000 --scenario rush-hour \
        --seed SEED --samples 8 --warmup 60 --ticks 300

## Against the baseline

Old is [the baseline](baseline.md), `5f73dcc88826`. New is `7805474809ee`. They ran alternately, in the order of the
columns, each with its own `bench`. Each pair shares a seed drawn at random. These six are all the runs made.

| | Old 1 | New 1 | Old 2 | New 2 | Old 3 | New 3 |
| --- | --- | --- | --- | --- | --- | --- |
| Seed | 11622 | 11622 | 11254 | 11254 | 5489 | 5489 |
| Exact and on time, of 15,000,000 | 100% | 100% | 100% | 100% | 100% | 100% |
| Close to receipt, p50 (ms) | 88 | 78 | 83 | 80 | 108 | 80 |
| Close to receipt, p99 (ms) | 203 | 110 | 143 | 136 | 261 | 115 |
| Close to receipt, max (ms) | 242 | 231 | 217 | 672 | 315 | 165 |
| Ticks with a p99 over 150 ms | 14 | 1 | 3 | 2 | 50 | 1 |
| Acknowledgement, p99 (ms) | 82 | 58 | 55 | 64 | 112 | 61 |
| Lookups a tick, mean (millions) | 4.52 | 4.56 | 4.47 | 4.50 | 4.49 | 4.43 |
| Lookups in the worst tick (millions) | 22.1 | 24.1 | 23.2 | 25.1 | 22.4 | 23.5 |
| Matching CPU a tick (ms) | 1,228 | 1,022 | 1,136 | 1,009 | 1,232 | 1,017 |
| Process CPU a tick, all servers (ms) | 5,809 | 4,387 | 5,394 | 4,392 | 6,096 | 4,444 |
| Largest resident memory (MB) | 7,818 | 7,101 | 6,244 | 6,920 | 6,166 | 6,987 |
| Busiest server / mean, matching | 1.36 | 1.16 | 1.26 | 1.11 | 1.24 | 1.16 |
| Busiest server / mean, process | 1.22 | 1.14 | 1.15 | 1.16 | 1.14 | 1.12 |
| Warm-up ticks with a stale result | 18 | 4 | 7 | 2 | 8 | 3 |
| Host wait (s) | 52 | 88 | 15 | 61 | 623 | 110 |

Every run had all 600,000,000 positions accepted, no gap or disorder in 18,000,000 results, and 8 of 8 samples equal to
the oracle's.

- The new version meets the targets for the share on time (99.9%), p99 (150 ms) and lookups (60 million) in every run.
- **It misses the target of 4 core-seconds a tick by 10%.** Even its cheapest minute cost 4,156 ms a tick. Matching is
  under a quarter of the total.
- By the medians, process CPU fell 24% (5,809 to 4,392 ms) and matching CPU 17% (1,228 to 1,017 ms). Both gains exceed
  the width of the baseline's range. The host disturbed Old 3; against the quietest old run the gains are 19% and 11%.
- The median p99 fell from 203 to 115 ms, and every new run beats every old one. But the old runs span 118 ms and rise
  with the host wait, so the size of this gain is uncertain.
- Lookups did not change. The median of the largest resident memory rose from 6.2 to 7.0 GB, inside the old range.
- New 2 had one slow tick, at 672 ms, and its slowest acknowledgement took 618 ms. The cause was not found.

## Drafts, against 0.1.0

Old is `eaed781` and new is `e4d5111`, alternately in the order of the columns, with 4 samples. These six are all the runs made. Each had every
position accepted, every result on time and in order, and its samples right.

| | Old 1 | New 1 | Old 2 | New 2 | Old 3 | New 3 |
| --- | --- | --- | --- | --- | --- | --- |
| Seed | 7310 | 7310 | 7311 | 7311 | 7312 | 7312 |
| Close to receipt, p50 (ms) | 78 | 18 | 79 | 19 | 76 | 19 |
| Close to receipt, p99 (ms) | 170 | 40 | 118 | 40 | 122 | 37 |
| Close to receipt, max (ms) | 216 | 118 | 146 | 125 | 173 | 129 |
| Acknowledgement, p99 (ms) | 80 | 54 | 59 | 57 | 57 | 54 |
| Matching CPU a tick (ms) | 1,004 | 897 | 1,007 | 928 | 958 | 899 |
| Process CPU a tick, all servers (ms) | 4,509 | 3,410 | 4,304 | 3,617 | 4,154 | 3,522 |
| Largest resident memory (MB) | 7,808 | 7,365 | 6,785 | 7,363 | 6,723 | 7,357 |
| Busiest server / mean, matching | 1.39 | 1.10 | 1.24 | 1.13 | 1.19 | 1.22 |
| Host wait (s) | 15 | 3 | 10 | 15 | 77 | 7 |

By the medians, process CPU fell 18%, which brings it under the target of 4, and p99 fell to a third. Each side ran its own `bench`, and the new one
pauses less, which accounts for some of the gain in p99. Matching fell only 10% here, against over 25% on separate machines.

## Without AVX-512

`74ce9c8` and `c1585cc` in turn, 60 ticks of rush hour after 60, with fresh seeds. No sample was wrong.

| | Old | New |
| --- | --- | --- |
| Matching, ms a tick | 946, 895, 902 | 706, 750, 751 |
| All CPU, ms a tick | 4,038, 3,541, 3,657 | 3,044, 3,739, 3,402 |
| p99, ms | 42, 20,578, 31 | 39, 49, 46 |
| Exact and on time | 100%, 96.7%, 100% | 100% |

In the second old run the sender itself stalled for 13 s at the end, for a reason that we did not find. We had put all of this machine's dear matching down to a shared cache.
About a fifth of it was probably [boxed vectors](../distant-riders.md#a-find-on-the-way): in the engine's benchmark it allocated as a processor without AVX-512 does.

## Collectors and shards

G1's young pauses can land inside a tick, so another collector or a fixed heap seemed likely to cut p99. Each option
ran once at `462b0dd79d27`, in this order, with seed 1, 30 ticks after 40 of warm-up and one sample. The flags went in
`TAILWATCH_JAVA_OPTS`, so they applied to the load generator too. "Fixed" is `-Xms6g -XX:+AlwaysPreTouch`.

| Option | On time | p50 (ms) | p99 (ms) | Ack p99 (ms) | Matching CPU (ms) | Process CPU (ms) | Resident (MB) | Host wait (s) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Defaults: G1, 12 shards | 100% | 118 | 191 | 102 | 945 | 5,594 | 5,834 | 8 |
| G1, fixed, `-Xmn2g` | 100% | 74 | 109 | 51 | 917 | 4,702 | 7,903 | 13 |
| ZGC, fixed | 100% | 76 | 138 | 50 | 953 | 4,587 | 7,946 | 2 |
| G1, `--shards 5` | 100% | 80 | 108 | 55 | 871 | 4,510 | 4,828 | 1 |
| Generational Shenandoah, fixed | 43.9% | 1,270 | 4,030 | 42,992 | 310 | 3,079 | 7,999 | 13 |
| Defaults again | 100% | 71 | 144 | 55 | 904 | 4,299 | 5,312 | 1 |

The defaults stay. Their two runs differ by more than the working options differ from each other, and the second is the
cheapest of those. The fixed heap and 5 shards had a lower p99, but over 30 ticks that is just the one worst tick. A fixed
heap also brings a server to the edge of 8 GB, and 5 shards had the worst process balance (1.25, against 1.14 and 1.19).

The Shenandoah run collapsed: the sender fell 43 s behind and every measured position was refused as late, so its CPU
figures mean nothing. It does not show whether the servers or the load generator gave way first.
