# The scorecard's runs for 0.3.0

*Old* is c06c42b. Every run has mobile delay and sparse edge ids, and was checked for order and gaps. *Samples* counts the answers that were compared with the oracle; none was wrong.
The last change to the servers is d2d4278, which differs from a48aad2 only in [when a restarted server gets a region](../cold-joiners.md).

## One quiet machine, five pinned servers of 4 cores

Three runs each, in turn. CPU is core-seconds a tick. *Dearest* is the matching of the dearest tick of an epoch over the mean.

| Load | Build | On time, % | p50, ms | p99, ms | Matching | All | Dearest | Samples a run |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Everyday | Old | 100 | 354, 319, 330 | 594, 469, 532 | 3.9, 3.9, 3.8 | 7.1, 7.0, 6.9 | 1.63 to 1.70 | 6 |
| | a48aad2 | 100 | 197, 207, 184 | 346, 313, 319 | 3.6, 3.8, 3.5 | 6.3, 6.8, 6.1 | 1.11 to 1.20 | 6 |
| Clean | Old | 100 | 113, 113, 110 | 239, 148, 155 | 0.72, 0.75, 0.78 | 3.5, 3.3, 3.4 | 3.7 to 3.8 | 6 |
| | a48aad2 | 100 | 95, 98, 90 | 223, 132, 117 | 0.85, 0.81, 0.77 | 3.4, 3.3, 3.1 | 1.31 to 1.40 | 6 |
| Two everyday cities | Old | 98.35, 98.60, 98.74 | 807, 639, 709 | 926, 913, 922 | 6.9, 6.8, 7.1 | 12.7, 11.6, 12.2 | 1.39 to 1.48 | 3 |
| | 819634f | 99.999, 100, 100 | 426, 426, 410 | 778, 725, 668 | 7.2, 7.1, 6.7 | 12.2, 11.8, 11.3 | 1.11 to 1.16 | 3 |

The gain is in when the work is done, and hardly in how much there is. One new everyday run refused 2,675 timely positions, and no old one refused any; that run's cores waited longest for the host.
Clean matching rose by 7%. The largest resident memory rose by 5% there, and from 6.7 GB to 7.7 with two cities.

These runs are short, and measure ticks 20 to 61 of a new cluster. Everyday matching goes on rising until the windows are full, so they flatter both builds.

## Separate machines, without faults

One run each. Up to five clusters ran at once on shared hosts.

| Load | Servers | Build | On time | p50 / p99, ms | Matching / all | Busiest over mean, worst 10 ticks | Samples |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Everyday, while [moving](../moving.md) to another map and 7 shards | 5 × 4 | 819634f | 100% | 360 / 627 | 5.0 / 8.5 | 1.30 | 30 |
| Clean | 5 × 4 | d2d4278 | 100% | 158 / 249 | 1.5 / 4.7 | | 5 |
| Clean, JSON both ways | 5 × 4 | d2d4278 | 100% | 362 / 549 | 1.5 / 5.7 | | 5 |
| Clean, in batches of 50 through the Java client, on servers that had run for 10 minutes | 5 × 4 | d2d4278 | 100% | 164 / 204 | 1.5 / 4.0 | | 5 |
| Two everyday cities | 5 × 4 | a48aad2 | 79.7% | 905 / 1,044 | 7.8 / 13.4 | 1.18 | 10 |
| Ten clean cities | 20 × 4 | a48aad2 | 54%; 98.6% saved | 926 / 1,114 | 9.3 / 37.6 | | 0 |
| | The same, 6 minutes later | Old | 35%; 95.5% saved | 926 / 1,180 | 8.3 / 36.6 | | 0 |
| Everyday, from tick 20 | 100 × 2 | d2d4278 | 98.19% | 827 / 942 | 11.7 / 51.5 | 2.31 | 10 |
| Everyday, with 12,000 costly queries more for 25 ticks | 5 × 4 | d2d4278 | Ordinary riders 98.6% in those ticks; 99.99% saved | 467 / 958 | 6.6 / 10.7 | | 10 |
| Wrong place, seed 12 | 5 × 4 | 7fc11f4 | 99.58% | 453 / 901 | 6.7 / 10.2 | 1.41 | 40 |
| Wrong place, seed 11 | 40 × 2 | a48aad2 | 97.48% | 561 / 963 | 12.8 / 26.6 | 2.12 | 30 |
| | Another 40 | Old | 96.88% | 627 / not kept | 13.8 / 26.5 | 3.10 | not kept |
| With `radius=20` | 40 × 2 | d2d4278 | 96.94% | 578 / 930 | 12.6 / 26.7 | 2.31 | 10 |
| With `riders=15` | 40 × 2 | d2d4278 | 92.75% | 815 / 938 | 16.7 / 28.9 | 2.85 | 10 |
| With a server out for 10 s at the peak | 5 × 4 | a48aad2 | 94.70% | 508 / 958 | 6.7 / 10.8 | 1.65 | 30 |
| | Another 5 | Old | 88.2% | | | | not kept |

The hot spot's stale ticks run from 48 ticks after it starts, when the paths' centres meet, until after it ends. Matching then takes under a quarter of the cores, so the limit is still the busiest region.

In the move, 0.026% of timely positions were `unknown`: their batches came close to a tick's end, and we take it that only one cluster saved them. `archive` kept up beside it on one core, at 1.66 bytes a position.

Three cities and ten on 12 × 4 were not run, since smaller loads already failed. A run with 50,000 single streams measured nothing: its generator was allowed only 20,000 open files.

## A hundred servers

Five new clusters of d2d4278 were started 40 s apart. Four were ready in 27 to 33 s with every replica. One was not within the 37 s that it had, and the next start deleted its logs.
Five more, 52 s apart, were all ready in 26 to 33 s, and after a power cut it took 35 s. Twenty of the machines had 4 cores, of which the server had two.

With no fault made, eight servers were seen down in 120 ticks, and four gave up work for a slow link or disk. We cannot say whether their hosts were really slow.
On forty servers none did so wrongly, in 23 minutes that had faults and restarts.

## Faults on 40 × 2 in three zones

Ticks' worth of results lost, with the everyday city, through the Java client. Each cell is one fault. The first two columns are earlier builds, and the target is a shard's leader unless said.

| Fault | ee2da57 | 7fc11f4 | d2d4278 |
| --- | ---: | ---: | ---: |
| A start on new servers, under full load | 26 stale ticks | 1.8 | 2.6 |
| A disk of 20 operations a second, for 12 s | 0.12 | 0.002 | 0.005 |
| The same on the control leader | 0.37 | | 0.02 |
| The same on two leaders at once | | | 0.006 |
| 20 Mbit/s, for 12 s | 1.33 | 1.23 | 1.06 |
| 150 ms of delay, for 12 s | 1.29 | 0.20 | 0.76 |
| SIGTERM and a start | 0.32 | 0.16 | 0.13; 0 on a server that leads nothing |
| Power loss and a start | 0.44 | | 0.04 |
| A zone is cut off for 50 to 60 s | 6.2 | 6.0 | 2.8 |
| It heals | 4.4 | 2.7 | 0.3 |
| A zone loses power | | 2.1 | 3.1 |
| It starts again | | 2.6 | 0.25 |
| All lose power: seconds from the start until 99% are saved | 20 | about 20 | 21 |
| Samples | not kept | 40 | 30 |

When all 40 of d2d4278 were restarted in turn with SIGTERM, 99.31% of results were on time and 99.96% of positions saved, in 800 ticks with no sample. The last restart ended just after the run.

The cut of 7fc11f4 took the zone with every leader, and that of d2d4278 one with about a third of them, so their difference is not the build's alone.

## One of five servers is killed

Three servers in turn got SIGKILL, a minute apart, and started again 10 s later. Both builds ran on the same five machines with one seed, 8 minutes apart. Cells are ticks' worth lost.

| Build | The crashes | The returns | p50 with no fault, ms | Samples |
| --- | --- | --- | --- | --- |
| Old | 3.5, 4.1, 4.2 | 3.3, 2.1, 8.1 | 614 | 0 |
| d2d4278 | 1.4, 2.0, 2.7 | 0.03, 0.26, 0.26 | 360 | 30 |

The goal of 0.5 is missed. Each of four servers must load a twentieth of all paths and search their queries afresh, and the tick of the crash is always lost.

## The cache and the directives, each by itself

Forty servers of 819634f lost power four times in one run, 80 s apart. These are seconds from the start.

| | 99% saved | Half on time | 90% | 99% |
| --- | ---: | ---: | ---: | ---: |
| Neither | 23 | 33 | 40 | 60 |
| The cache, which is the default | 14 | 24 | 36 | 54 |
| The directives | 18 | 35 | 46 | 71 |
| Both | 14 | 21 | 40 | 55 |

The cache brings saving forward by 9 s, and the directives add nothing to it. The last tenth of the results, the costly riders', is slow to return in every case.
