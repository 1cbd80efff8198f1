# A lost zone at the limit

## The question

What do the day and the peak lose when ten separate servers of 4 cores lose a zone, where does the time go meanwhile, and what do the changes against overload gain there?
One machine cannot say. The ten and their two senders need 56 cores, and what makes the cliff on separate machines is the price of a byte and the hosts' changing speed.
The day and the peak each get twelve machines, so that both run at once.

A further question came of the first runs: why do [samples differ from the oracle](../bugs/failover/samples-differ-after-a-restart-of-all.md) after a restart of all? It got twelve more.

## The method

As in [where-the-time-goes](where-the-time-goes.md), on a country of 1.5M intersections. The day is 6M vehicles and 150,000 queries, and the peak 3M and a million. The zones have four, three and three servers.
Three are killed, which keeps their page cache, and are started 60 s later. *Old* is 5aed5b84 and *new* e3cf3465e. The limit of a tick is still about 90 ms.

## Before any change

Seed 9201. The day lost 4.0 ticks' worth to the loss, was 97.6% on time while the zone was away, and lost 3.1 more after its restart. The peak lost 3.5, was 97.9%, and lost 0.4.
With no fault the day's tick took 506 ms and the peak's 580, with the cores 47% idle.

### The day, with the zone away

| Step ended, ms after the close | Half | 90% | Last | Slowest ticks: half | 90% | Last |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Seal | 28 | 57 | 57 | 34 | 46 | 46 |
| Load | 135 | 224 | 224 | 129 | 333 | 333 |
| Search | 734 | 833 | 833 | 773 | 833 | 833 |
| Merge | 814 | 834 | 834 | 833 | 847 | 847 |
| Copy | 818 | 844 | 844 | 837 | 867 | 867 |
| Write | 862 | 872 | 872 | 888 | 894 | 894 |

| A server's phase | ms | Matching | Collector | Compiler | Sending | Log and rest | Outside | Stolen | Disk | Idle | MB sent | MB written |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Close to load (waits for shards) | 156 | 21% | 1% | 4% | 8% | 19% | 15% | 6% | 1% | 26% | 8.8 | 7.7 |
| Own search | 520 | 41% | 1% | 4% | 9% | 14% | 15% | 4% | 0% | 13% | 26.0 | 33.0 |
| Probes (waits for other regions) | 140 | 11% | 0% | 3% | 7% | 14% | 12% | 1% | 1% | 51% | 4.2 | 6.2 |
| Delivery (waits for the last region) | 49 | 22% | 2% | 3% | 8% | 13% | 12% | 5% | 0% | 35% | 1.6 | 4.0 |
| Pause (waits for the next close) | 135 | 33% | 1% | 3% | 7% | 15% | 13% | 3% | 0% | 25% | 4.3 | 12.9 |
| The whole tick | 1000 | 31% | 1% | 3% | 8% | 15% | 14% | 4% | 0% | 23% | 44.9 | 63.8 |

| The last search, ms behind the mean | All ticks | Slowest ticks |
| --- | ---: | ---: |
| Loaded later | 34 | 36 |
| More work | 16 | -5 |
| A slower machine | -2 | 7 |
| Its host took its cores | 35 | 39 |
| The collector | 4 | 11 |
| Other threads took its cores | 62 | 60 |
| Cores stood idle | 4 | -3 |

### The peak, with the zone away

| Step ended, ms after the close | Half | 90% | Last | Slowest ticks: half | 90% | Last |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Seal | 19 | 37 | 37 | 32 | 41 | 41 |
| Load | 86 | 138 | 138 | 104 | 138 | 138 |
| Search | 544 | 797 | 797 | 678 | 833 | 833 |
| Merge | 584 | 830 | 830 | 798 | 837 | 837 |
| Copy | 611 | 847 | 847 | 803 | 896 | 896 |
| Write | 871 | 879 | 879 | 908 | 913 | 913 |

| A server's phase | ms | Matching | Collector | Compiler | Sending | Log and rest | Outside | Stolen | Disk | Idle | MB sent | MB written |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Close to load (waits for shards) | 109 | 16% | 3% | 4% | 8% | 18% | 14% | 8% | 0% | 28% | 7.1 | 3.2 |
| Own search | 466 | 35% | 2% | 3% | 10% | 13% | 18% | 6% | 0% | 11% | 56.5 | 48.5 |
| Probes (waits for other regions) | 41 | 7% | 2% | 4% | 9% | 12% | 15% | 5% | 1% | 45% | 3.5 | 2.2 |
| Delivery (waits for the last region) | 242 | 20% | 3% | 3% | 7% | 11% | 12% | 4% | 1% | 39% | 11.4 | 10.8 |
| Pause (waits for the next close) | 142 | 24% | 2% | 3% | 5% | 7% | 8% | 4% | 1% | 46% | 2.6 | 3.4 |
| The whole tick | 1000 | 27% | 2% | 3% | 9% | 12% | 15% | 6% | 0% | 26% | 81.2 | 68.1 |

| The last search, ms behind the mean | All ticks | Slowest ticks |
| --- | ---: | ---: |
| Loaded later | 53 | 1 |
| More work | 17 | 5 |
| A slower machine | 4 | 39 |
| Its host took its cores | 37 | 41 |
| The collector | 11 | 7 |
| Other threads took its cores | 67 | 69 |
| Cores stood idle | 9 | 19 |

The machines were busy, and the last were last for their hosts' and their other threads' sake, not for more work. So we took work away: [copies of replicas](../copies-in-spare-time.md), which doubled what a server wrote, [drains](../shares-by-time.md),
[the heirs' rebuilds](../cheaper-heirs.md) and [bytes of results](../the-bytes-of-a-result.md). With 1.8M queries there was a cliff, which [the gateways](../the-last-moment.md) and [the regions](../when-searches-stop.md) now avoid.

## Old against new

In the order old, new, new, old, old, new, with seeds 9501 to 9503. Each cell has the three seeds. All 192 samples equalled the oracle, and most of them were in or just after a disturbance.

| The day | Old | New |
| --- | --- | --- |
| On time in 27 ticks with no fault | 99.93, 99.997, 100% | 99.999, 100, **99.71%** |
| Ticks' worth lost in the first 15 ticks | 5.6, 7.0, 2.9 | 3.4, 2.6, **3.2** |
| `late` in those | 3.5, 4.5, 2.5% | 0.2, 0.5, 1.3% |
| Saved in those | 99.93, 98.85, 99.98% | **99.76**, 99.87, **99.92%** |
| On time in the next 45 | 95.4, 93.6, 98.9% | 98.8, 99.2, **98.8%** |
| Saved in those | 99.98, 99.997, 99.99% | **99.95**, **99.97**, 100% |
| On time in 43 from the restart | 98.3, 98.0, 98.7% | 99.1, 99.3, 99.3% |
| Cores with no fault, and with the zone away | 17.3, 16.0, 14.8; 17.4, 17.9, 17.1 | 15.6, 16.2, 17.1; 17.3, 17.5, 17.3 |
| Regions given up as slow | 1, 2, 2 | 0, 0, 0 |

| The peak | Old | New |
| --- | --- | --- |
| On time in 27 ticks with no fault | 100, 99.78, 99.83% | **99.94**, 99.89, 99.92% |
| Ticks' worth lost in the first 15 ticks | 4.0, 2.0, 5.1 | **4.3**, 1.6, 3.2 |
| `late` in those | 10.2, 2.5, 19.8% | 1.7, 0.1, 1.5% |
| Saved in those | 99.99, 99.98, 99.99% | **99.84**, **99.93**, **99.985%** |
| On time in the next 45 | 98.8, 99.7, 99.3% | **98.6**, **99.6**, **96.6%** |
| Saved in those | 100, 100, 99.98% | 100, 100, 99.99% |
| On time in 43 from the restart | 99.1, 97.9, 98.9% | 99.97, 99.3, 99.2% |
| Cores with no fault, and with the zone away | 13.0, 14.4, 14.7; 14.4, 14.1, 14.5 | 12.4, 14.6, 15.6; 14.5, 13.9, 14.3 |
| Regions given up as slow | 2, 1, 0 | 0, 0, 0 |

The new build is better by day, has far fewer late results, and loses less at the return. **At the peak it is no better while the zone is away, and worse in all three pairs.** These hosts were calm, so the old build seldom drained.
**It also refused more positions at the loss in five pairs of six,** by up to 0.025 of a tick. That is not traced.

### With 1.8M queries

That is nearly twice what seven servers hold. One run of each, on different machines and seeds.

| | Old | New |
| --- | --- | --- |
| On time, and late, in the loss's first 15 ticks | 4%, 34% | 46%, 2.2% |
| Then, while the zone is away | 0%, 50% | 68%, 0.03% |
| After its restart, for 28 and 43 ticks | 7%, 51% | 67%, 0.02% |
| Saved in the first 15 ticks | 99.88% | **99.46%** |
| Cores while it is away | 18.2 | 19.3 |

Neither was whole again when its run ended. Ten servers barely hold this load: the two builds were 96% and 89% on time before the loss.

## After the changes

Seed 9502.

### The day, with no fault

| Step ended, ms after the close | Half | 90% | Last | Slowest ticks: half | 90% | Last |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Seal | 20 | 28 | 35 | 20 | 30 | 35 |
| Load | 86 | 100 | 105 | 84 | 98 | 125 |
| Search | 356 | 431 | 476 | 324 | 422 | 714 |
| Merge | 416 | 462 | 476 | 398 | 632 | 738 |
| Copy | 422 | 471 | 482 | 402 | 634 | 744 |
| Write | 489 | 493 | 494 | 751 | 762 | 764 |

| A server's phase | ms | Matching | Collector | Compiler | Sending | Log and rest | Outside | Stolen | Disk | Idle | MB sent | MB written |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Close to load (waits for shards) | 91 | 24% | 1% | 3% | 7% | 16% | 12% | 2% | 0% | 35% | 3.5 | 1.0 |
| Own search | 282 | 45% | 0% | 4% | 9% | 9% | 14% | 2% | 0% | 16% | 11.9 | 9.4 |
| Probes (waits for other regions) | 56 | 9% | 0% | 3% | 7% | 11% | 10% | 2% | 1% | 57% | 1.5 | 1.0 |
| Delivery (waits for the last region) | 90 | 14% | 0% | 3% | 5% | 12% | 9% | 2% | 0% | 53% | 2.0 | 3.2 |
| Pause (waits for the next close) | 481 | 9% | 0% | 2% | 4% | 11% | 7% | 2% | 0% | 65% | 8.0 | 11.9 |
| The whole tick | 1000 | 21% | 0% | 3% | 6% | 11% | 10% | 2% | 0% | 47% | 26.8 | 26.5 |

| The last search, ms behind the mean | All ticks | Slowest ticks |
| --- | ---: | ---: |
| Loaded later | 3 | 7 |
| More work | 52 | 102 |
| A slower machine | -4 | 5 |
| Its host took its cores | 13 | 32 |
| The collector | 1 | 13 |
| Other threads took its cores | 47 | 125 |
| Cores stood idle | 15 | 56 |

### The day, with the zone away

| Step ended, ms after the close | Half | 90% | Last | Slowest ticks: half | 90% | Last |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Seal | 27 | 51 | 51 | 35 | 68 | 68 |
| Load | 117 | 145 | 145 | 139 | 181 | 181 |
| Search | 650 | 833 | 833 | 743 | 833 | 833 |
| Merge | 805 | 833 | 833 | 805 | 834 | 834 |
| Copy | 811 | 837 | 837 | 809 | 840 | 840 |
| Write | 847 | 857 | 857 | 859 | 864 | 864 |

| A server's phase | ms | Matching | Collector | Compiler | Sending | Log and rest | Outside | Stolen | Disk | Idle | MB sent | MB written |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Close to load (waits for shards) | 129 | 23% | 1% | 4% | 8% | 19% | 14% | 2% | 0% | 28% | 6.0 | 2.5 |
| Own search | 526 | 44% | 1% | 4% | 9% | 14% | 15% | 3% | 0% | 11% | 22.4 | 19.3 |
| Probes (waits for other regions) | 133 | 14% | 1% | 3% | 7% | 16% | 12% | 2% | 0% | 44% | 3.0 | 3.3 |
| Delivery (waits for the last region) | 47 | 22% | 1% | 3% | 7% | 15% | 11% | 2% | 0% | 37% | 1.0 | 2.4 |
| Pause (waits for the next close) | 166 | 32% | 1% | 3% | 6% | 15% | 10% | 2% | 0% | 31% | 3.6 | 9.6 |
| The whole tick | 1000 | 34% | 1% | 4% | 8% | 15% | 13% | 2% | 0% | 22% | 36.2 | 37.1 |

| The last search, ms behind the mean | All ticks | Slowest ticks |
| --- | ---: | ---: |
| Loaded later | 13 | 10 |
| More work | 42 | 14 |
| A slower machine | 2 | -13 |
| Its host took its cores | 4 | 3 |
| The collector | 7 | -1 |
| Other threads took its cores | 80 | 123 |
| Cores stood idle | 6 | 12 |

### The peak, with the zone away

| Step ended, ms after the close | Half | 90% | Last | Slowest ticks: half | 90% | Last |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Seal | 21 | 33 | 33 | 21 | 40 | 40 |
| Load | 68 | 83 | 83 | 74 | 105 | 105 |
| Search | 491 | 657 | 657 | 461 | 833 | 833 |
| Merge | 540 | 696 | 696 | 556 | 834 | 834 |
| Copy | 565 | 731 | 731 | 658 | 925 | 925 |
| Write | 744 | 748 | 748 | 910 | 929 | 929 |

| A server's phase | ms | Matching | Collector | Compiler | Sending | Log and rest | Outside | Stolen | Disk | Idle | MB sent | MB written |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Close to load (waits for shards) | 75 | 21% | 1% | 3% | 9% | 16% | 11% | 4% | 1% | 34% | 2.6 | 1.9 |
| Own search | 433 | 36% | 1% | 3% | 12% | 12% | 19% | 5% | 0% | 11% | 51.2 | 41.2 |
| Probes (waits for other regions) | 51 | 8% | 1% | 4% | 9% | 14% | 16% | 4% | 1% | 42% | 3.7 | 2.6 |
| Delivery (waits for the last region) | 194 | 20% | 1% | 4% | 7% | 12% | 11% | 3% | 1% | 40% | 7.6 | 7.6 |
| Pause (waits for the next close) | 248 | 13% | 1% | 3% | 5% | 7% | 7% | 3% | 0% | 62% | 3.2 | 4.2 |
| The whole tick | 1000 | 24% | 1% | 3% | 9% | 11% | 14% | 4% | 0% | 33% | 68.4 | 57.6 |

| The last search, ms behind the mean | All ticks | Slowest ticks |
| --- | ---: | ---: |
| Loaded later | 12 | 28 |
| More work | -1 | -36 |
| A slower machine | 17 | 41 |
| Its host took its cores | 26 | 154 |
| The collector | 7 | -1 |
| Other threads took its cores | 91 | 122 |
| Cores stood idle | 7 | -1 |

With no fault the peak's tick took 496 ms, against 524 for the old build on that seed, and the day's 494 against 635. The old build had 506 on other hosts, so that difference is mostly theirs.

## The city on one machine

Five servers of 4 cores, 80 ticks of which 50 have a hot spot, in the order old, new, new, old. There was time for two pairs. Both builds saved every timely position.

| | Old | New |
| --- | --- | --- |
| On time | 100, 99.93% | **99.9996**, 100% |
| p50, ms | 311, 375 | **324, 438** |
| Cores | 8.3, 10.0 | **8.8, 10.5** |

The new build took 5% more CPU in both pairs, on a machine whose speed changed by 20% between them.

A bad hour of 200 ticks on a quiet machine had a crash and a server with stolen time. The builds ran in turn, with seeds 9601 to 9603. All saved every timely position, and their samples equalled the oracle.

| | Old | New |
| --- | --- | --- |
| On time | 100, 100, 100% | 100, **99.9991, 99.69%** |
| p99, ms | 557, 573, 537 | **643, 758, 848** |
| Cores | 9.0, 8.8, 8.4 | 8.6, 8.9, 8.1 |

**The new build is worse here.** The sick server cost neither anything. But the second team now [forms 35 s later](../shares-by-time.md), only a few ticks before these runs' first fault, and the worst run lost 0.6 of a tick to a crash. That those are connected is a guess.

## What stands in the way

| Goal | Reached | The measurement |
| --- | --- | --- |
| Under 1% late in an overload | While it lasts, but not in the ticks of a loss | A lost gateway's feeds get one to three late ticks, and a collector's pause at the last moment makes a gateway's whole tick late |
| Ticks within a tenth of the best | No: they differ by half | [Loads end at uneven times, and missed queries go cold](../when-searches-stop.md#what-stands-in-the-way) |
| Three ticks for a zone | 1.6 to 4.3 | Reading and loading the paths costs the next tick 11% to 100%, and past results are copied again meanwhile. [Pacing those](../the-bytes-of-a-result.md) would weaken promise 3. |
| 99.9% while it is away | 96.6% to 99.6% | By day the seven have 22% idle, but not at once: the slowest region changes faster than a map can follow. Matching has 34% of their cores, and the log, sending and the kernel 36%. |
| 99.99% saved through the loss | 99.76% to 99.985% of 15 ticks | The elections of three leaders at once |
| Half the day's tick | 494 ms, and no change to matching's usual tick | The search after the close takes 270 ms, with matching on half of the cores. Two thirds of it is riders who jump. |
| Ten ticks from saving to results, after a restart of all | 14 to 19 on one machine, and 13 to 26 on ten | [Compiling](../waiting-for-the-compilers.md) takes 17 core-seconds. The one run with that change on ten machines was the slowest of three. |
