# Where the time goes

## The question

Where does a tick's time go on separate, shared machines, and what holds up its last results? One machine cannot say: ten servers and their senders need 56 cores, and share one host's speed.
The same goes for the peak on ten servers, a hot spot on the brief's forty, and ten cities on twenty.

## The method

The machines are virtual AMD EPYCs with AVX-512 and 4 GiB a core, on busy shared hosts, with server i in zone i mod 3. Their network is a tunnel that uses their own cores. Each sender has 8 cores, and by day was three quarters idle.

Every server logs when it ends each step of a tick. `benchmarks/sample.py` reads its threads' and its machine's times every 50 ms, and `benchmarks/phases.py` makes the tables. *Outside* is time that is not the server's: the tunnel, the kernel's threads, the
machine's own agent and the sampler. *Sending* is the network's and the streams' threads, and *disk* is idle time with a write under way. The times of steps are medians over the ticks. The *slowest* ticks are the twentieth whose merges ended last.

The last table splits the lag of the server that ended its search last. It flatters two causes. A longer search meets more of the other threads' work, whatever made it long. And the gauge of a machine's speed moves less than matching does, so some of *more work* is a slower machine.

## The day on ten servers of 4 cores, before any change

d54a8ef5, seed 9101, 150 ticks after 80, two senders. **99.92% were exact and on time,** and 100% saved, on 17.4 cores of 40. A result took 561 ms at the median and 905 ms at p99.

**The limit is about 90 ms, and the tick took 568.** A seal is a round trip and a sync, 3 ms. A region's 600,000 positions take 15 ms to send and apply. Its 640 core-ms of matching after the close are [about 3.2 times their cache misses](../tick-roofline.md), so 50 ms on four cores.
Probes, the copy and the fetch are four round trips of 2 ms, and 2.6 MB of events take 10 ms.

| Step ended, ms after the close | Half | 90% | Last | Slowest ticks: half | 90% | Last |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Seal | 13 | 19 | 26 | 18 | 35 | 84 |
| Load | 71 | 94 | 108 | 149 | 224 | 236 |
| Search | 360 | 460 | 519 | 476 | 750 | 833 |
| Merge | 488 | 515 | 538 | 802 | 825 | 834 |
| Copy | 492 | 518 | 544 | 806 | 830 | 843 |
| Write | 558 | 564 | 568 | 851 | 860 | 895 |

| A server's phase | ms | Matching | Collector | Compiler | Sending | Log and rest | Outside | Stolen | Disk | Idle | MB sent | MB written |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Close to load (waits for shards) | 90 | 16% | 2% | 2% | 6% | 20% | 13% | 4% | 1% | 36% | 4.7 | 4.8 |
| Own search | 300 | 53% | 1% | 2% | 7% | 10% | 14% | 2% | 0% | 10% | 10.6 | 15.6 |
| Probes (waits for other regions) | 108 | 11% | 0% | 1% | 6% | 10% | 11% | 2% | 1% | 58% | 2.3 | 2.5 |
| Delivery (waits for the last region) | 90 | 14% | 1% | 2% | 7% | 12% | 10% | 3% | 0% | 52% | 3.4 | 1.2 |
| Pause (waits for the next close) | 412 | 12% | 1% | 1% | 4% | 9% | 7% | 2% | 0% | 63% | 8.6 | 5.8 |
| The whole tick | 1000 | 25% | 1% | 2% | 6% | 11% | 10% | 2% | 0% | 43% | 29.5 | 29.9 |

| The last search, ms behind the mean | All ticks | Slowest ticks |
| --- | ---: | ---: |
| Loaded later | 14 | 46 |
| More work | 59 | 55 |
| A slower machine | -2 | 5 |
| Its host took its cores | 11 | 13 |
| The collector | 6 | -1 |
| Other threads took its cores | 66 | 177 |
| Cores stood idle | 5 | 0 |

- **The machines are busy only while they search,** and matching then gets half of their cores. Over the tick they are 43% idle, waiting for the slowest region and then for the next close.
- **The tail makes every loss.** In the usual tick the last search ends 59 ms after nine tenths have. In a late tick half of the servers are done by 476 ms, and one or two are broken off.
- **Why those were last,** in the 14 ticks with a search that ended after 760 ms: a growing heap in eight, the compiler or the collector's marking in three, stolen time in two, and twice the work in one.

16a7ad5a ran next on the same machines and seed: 99.85% on time and 99.98% saved, on 17.2 cores, with the same steps to within 15 ms. So the new build is not the worse one, as [it seemed on slower hosts with one sender](the-day-on-ten.md).

### With a heap that does not grow

[That change](../a-settled-heap.md#why-the-heap-still-grew) left 4,300 incomplete results of 28.3M, from 23,400. One sender also had 8,900 late ones, so 99.95% were on time.

Eleven of the 13 slow ticks were then one machine. Its matching swung between 470 and 2,400 core-ms a tick, in bursts of eight to ten seconds, with the same paths and no stolen time. The gauge and the network's threads slowed with it (correlations of 0.84 and 0.82).
**No map can follow that.** On all ten servers, a tick's matching time had a correlation of 0.45 to 0.75 with the tick before, but of −0.6 to 0.2 with the one eight ticks before, and a map takes five to eight.

So the work must be repeated, or be less. Two teams were forced, with duplicate work strictly last. By zones they were six or seven servers against three, and the three could not keep up with their paths: 99.35% on time, on 24.6 cores.

## The peak on ten

The build with the settled heap, seed 9102, 120 ticks after 70. **85.6% were on time,** at 17.3 µs a result. Two hosts took 30% to 60% of their servers' time, so those drained, and eight did the work.

| Step ended, ms after the close | Half | 90% | Last | Slowest ticks: half | 90% | Last |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Seal | 10 | 30 | 30 | 13 | 31 | 31 |
| Load | 77 | 120 | 120 | 117 | 217 | 217 |
| Search | 396 | 608 | 608 | 551 | 833 | 833 |
| Merge | 430 | 698 | 698 | 668 | 836 | 836 |
| Copy | 462 | 716 | 716 | 698 | 886 | 886 |
| Write | 840 | 888 | 916 | 927 | 951 | 959 |

| A server's phase | ms | Matching | Collector | Compiler | Sending | Log and rest | Outside | Stolen | Disk | Idle | MB sent | MB written |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Close to load (waits for shards) | 102 | 14% | 3% | 2% | 8% | 17% | 15% | 6% | 1% | 34% | 6.5 | 2.3 |
| Own search | 334 | 38% | 2% | 2% | 10% | 12% | 20% | 4% | 0% | 11% | 30.7 | 33.0 |
| Probes (waits for other regions) | 55 | 7% | 1% | 2% | 9% | 11% | 15% | 4% | 1% | 50% | 3.2 | 2.4 |
| Delivery (waits for the last region) | 289 | 17% | 2% | 2% | 9% | 12% | 13% | 3% | 0% | 41% | 16.6 | 6.8 |
| Pause (waits for the next close) | 220 | 11% | 1% | 2% | 5% | 8% | 8% | 3% | 1% | 61% | 8.6 | 2.2 |
| The whole tick | 1000 | 22% | 2% | 2% | 8% | 11% | 14% | 4% | 0% | 35% | 65.6 | 46.8 |

Here the servers wait for each other. Every feed waits for the slowest region, and then a million results are written in one burst of about 200 ms. When a region runs to its limit, that burst passes the deadline. So 92% of the losses were `late`, and not `incomplete`.

## A hot spot on forty servers of 2 cores

The same build, seed 9103, 170 ticks after 70, with the spot from tick 90 to 170. **99.91% were on time,** and 100% saved, on 22 cores of 80. Its 4 samples equalled the oracle. Three teams had formed before the spot, and the slowest team's steps count here too.

| Step ended, ms after the close | Half | 90% | Last | Slowest ticks: half | 90% | Last |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Seal | 12 | 17 | 22 | 13 | 19 | 24 |
| Load | 51 | 64 | 90 | 64 | 153 | 250 |
| Search | 194 | 348 | 520 | 205 | 677 | 833 |
| Merge | 412 | 540 | 569 | 811 | 833 | 835 |
| Copy | 416 | 546 | 574 | 815 | 839 | 881 |
| Write | 430 | 432 | 443 | 861 | 872 | 882 |

| The last search, ms behind the mean | All ticks | Slowest ticks |
| --- | ---: | ---: |
| Loaded later | 26 | 60 |
| More work | 90 | 101 |
| A slower machine | 7 | 10 |
| Its host took its cores | 31 | 29 |
| The collector | 8 | 17 |
| Other threads took its cores | 154 | 189 |
| Cores stood idle | 3 | 5 |

The busiest server had 1.69 times the mean over ten ticks, and 3.06 at worst. As the spot's centres cross into a region, it has three to five times the mean for three or four ticks, which is over before a map can start.
Three teams rode out the worst of those surges, since each did its own third first. Then they merged, because one region was overloaded, and the one team lost results in smaller surges while most cores were idle.

With three teams forced to stay, 99.93% were on time, on 28 cores. The spot then cost little. The larger losses were ticks in which one shard's leader, on a slow host, served its paths 550 to 850 ms after the close. Every team waits for that.

## Ten cities on twenty servers of 4 cores

The build with the settled heap and duplicates last, seed 9104, 150 ticks after 20, four senders. **98.6% were on time,** and 99.98% saved, on 25.8 cores of 80. One server was drained for most of the run, and ten had under 8 GB of disk free.

| Step ended, ms after the close | Half | 90% | Last | Slowest ticks: half | 90% | Last |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Seal | 27 | 54 | 70 | 48 | 111 | 198 |
| Load | 150 | 200 | 225 | 423 | 520 | 701 |
| Search | 256 | 332 | 374 | 624 | 732 | 833 |
| Merge | 280 | 349 | 400 | 646 | 806 | 836 |
| Copy | 294 | 364 | 408 | 702 | 825 | 866 |
| Write | 425 | 436 | 445 | 905 | 916 | 929 |

Matching is 9% of the cores here, and the log, the network and the kernel are 37%. Nine tenths of the loss was in three ticks in which the median region loaded after 400 to 950 ms. Each was at the start or the middle of an epoch, when keys are worked out and paths move, and followed a slow reply from one shard's leader.

## After the changes

Two more questions need separate machines: what the changes gain there, and the largest load that 5, 10 and 20 servers hold. These are new machines of the same kind. Their speed changes by the minute, so no row shows one change's own gain.

### The day on ten

The same ten machines in turn, with seed 9101 but for the last row. Only that one was compared with the oracle, and its 8 samples were equal.

| Build | Has | On time | Saved | Cores: matching, all | p50, ms |
| --- | --- | ---: | ---: | --- | ---: |
| f7506704 | [Cheaper matching](../a-quarter-off-matching.md), [direct writes](../direct-writes.md), [events in pieces](../events-in-pieces.md) | 99.88% | 99.988% | 9.5, 16.6 | 550 |
| 16a7ad5a | | 99.68% | 99.980% | 11.2, 19.0 | 670 |
| c7aa8fc6 | The first row's, with 20 shards in place of 10 | 99.88% | 99.992% | 8.4, 16.0 | 580 |
| 9a48db1c | Builds of the forest in slices, and 10 shards | **99.991%** | 99.987% | 8.3, 14.9 | 500 |
| 9a48db1c | The same, with seed 9108 and five drains | 99.980% | 99.997% | 8.8, 16.3 | 615 |

The first row's table showed a new tail. Regions of a million paths began a tick up to 920 ms late, behind a piece of the pause that nothing could break off. With 8M vehicles it was 1,570 ms, and it also met the heirs of a drained server.
The fourth row's tables:

| Step ended, ms after the close | Half | 90% | Last | Slowest ticks: half | 90% | Last |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Seal | 19 | 25 | 27 | 20 | 25 | 32 |
| Load | 74 | 90 | 95 | 88 | 104 | 130 |
| Search | 368 | 442 | 478 | 386 | 522 | 682 |
| Merge | 462 | 484 | 489 | 698 | 706 | 740 |
| Copy | 468 | 488 | 494 | 700 | 712 | 750 |
| Write | 499 | 506 | 508 | 756 | 763 | 763 |

| A server's phase | ms | Matching | Collector | Compiler | Sending | Log and rest | Outside | Stolen | Disk | Idle | MB sent | MB written |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Close to load (waits for shards) | 82 | 19% | 1% | 2% | 6% | 18% | 16% | 2% | 0% | 35% | 4.4 | 0.9 |
| Own search | 289 | 48% | 1% | 2% | 8% | 8% | 16% | 2% | 0% | 16% | 12.6 | 9.4 |
| Probes (waits for other regions) | 93 | 11% | 0% | 2% | 6% | 9% | 12% | 1% | 0% | 58% | 2.1 | 1.6 |
| Delivery (waits for the last region) | 46 | 13% | 0% | 2% | 5% | 11% | 11% | 1% | 0% | 57% | 1.1 | 1.0 |
| Pause (waits for the next close) | 490 | 9% | 0% | 1% | 4% | 9% | 8% | 1% | 0% | 67% | 7.7 | 14.3 |
| The whole tick | 1000 | 21% | 0% | 2% | 5% | 10% | 12% | 1% | 0% | 48% | 27.9 | 27.2 |

| The last search, ms behind the mean | All ticks | Slowest ticks |
| --- | ---: | ---: |
| Loaded later | 7 | 4 |
| More work | 34 | 63 |
| A slower machine | 4 | 1 |
| Its host took its cores | 11 | 85 |
| The collector | 5 | 18 |
| Other threads took its cores | 44 | 90 |
| Cores stood idle | 10 | 10 |

The tick takes 508 ms, where the limit is about 90. Its two late searches were both on a server whose host took 700 to 960 core-ms. Its refused positions were all one sender's, three quarters of them in one tick, while that sender's results were held up too.

### The peak on ten

| Build | Seed | Drains | On time | Saved | µs a result | The step of writing, mean ms |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Before events came in pieces, on the first machines | 9102 | 6 | 85.6% | 99.98% | 17.3 | 171 |
| 09a1f65c | 9102 | 2 | 99.989% | 100% | 13.9 | 30 |
| 9a48db1c | 9111 | 7 | 99.41% | 99.997% | 16.1 | 37 |

### The largest load

The day's traffic, with a query for every 40 vehicles. The map has 3M intersections, but 1.5M for the 6M. Rows are of 120 ticks after 70, and those with an asterisk are from before the sliced builds.

| Servers | Vehicles | On time | Matching, µs a vehicle | All cores |
| ---: | ---: | --- | ---: | ---: |
| 5 | 3M | 98.8%*, 100% | 1.3 | 7.4 |
| 5 | 4M | 99.31%*, 99.978% | 1.3 | 9.2 |
| 10 | 6M | 99.991%, 99.980% | 1.4 | 14.9 |
| 10 | 8M | 97.6%* | 1.6 | 21.7 |
| 20 | 10M | 98.0% | 2.2 | 39.6 |

**Five held 4M at 99.9%, and ten 6M.** Ten were not tried between that and 8M, nor twenty under 10M. A vehicle's matching grows with the density of the same cities and with the number of regions, and these runs do not separate the two.

### Ten cities on twenty

| Build | Shards | On time | Saved | Cores | Times that a server gave up work |
| --- | ---: | ---: | ---: | ---: | ---: |
| f7506704 | 20 | 97.6% | 99.94% | 27.2 | 15 |
| c7aa8fc6 | 40 | 98.6% | 99.92% | 30.5 | 12 |

Eight of the hosts took over 15% of a server's time for a while. A drained server's shard doubled its successor's work, so that one was late too and gave up both, twice in the first run. A leader is now judged by how many shards it leads. More shards were no cure.
We first read 99.99% for forty shards, from a run in which two of the four senders had not started. That is five cities on twenty servers.

### Forty servers

| Load | Servers | Teams | On time | Cores: matching, all | Busiest over the mean |
| --- | --- | ---: | ---: | --- | ---: |
| The hot spot, seed 9103 | 40 × 2 | 3, by themselves | 99.978% | 11.8, 26.0 | 1.69 |
| The city, seed 9110 | 40 × 2 | 1, by `-Dtailwatch.teams=1` | 100% | 5.2, 17.7 | 1.43 |
| The same | 5 × 4 | 1 | 100% | 2.4, 4.9 | 1.25 |

All three are of 9a48db1c, and saved every timely position. The last one's 16 samples equalled the oracle. So forty take 3.6 times the CPU of five, where the goal is twice.

### The city through a crash, on one machine

`benchmarks/scorecard crash -- --seed 9120 --samples 16`, at baaf30ef: 100% on time and saved in 80 ticks, on 6.0 cores. The killed leader cost nothing, and all 16 samples equalled the oracle. Nine of the first 14 ticks of its warm-up were stale.

## What stands in the way

| Limit | The measurement |
| --- | --- |
| Matching gets half of the cores while it searches | The kernel, the tunnel, the network's threads and the log take a third, and a tenth are idle. At the peak a server sends 50 MB and writes 37 MB a tick, most of it during the search. |
| Matching is still about 2.5 times its cache misses, if those are as before | [Each design that is left](../a-quarter-off-matching.md) gains 2% or less |
| A host's speed swings within a few ticks | No map follows it, a drain moves half a million paths, and the day leaves ten servers no room for a second team |
| Forty small servers pay for packets | Outside matching they take 12.5 cores against 2.6, for 3 MB a server and tick |
