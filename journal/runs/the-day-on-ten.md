# The day on ten separate machines, with teams

**[A later run](where-the-time-goes.md), with two senders, found the new build no worse than the old.**

## The question

Is the country by day 99.99% on time on ten shared machines of 4 cores in three zones, and 99.9% with a zone lost? Do teams form there, and do they pay? Is the peak?
One machine cannot say. Ten servers and their sender need 48 cores, and what teams are for is the stalls of separate, shared hosts. The smallest cluster that can is the ten, with one sender of 8 cores.

## The runs

Virtual AMD EPYCs without AVX-512, on busy shared hosts, with server i in zone i mod 3. The builds ran in turn on the same machines, in the order below, each with its own `bench` unless the row says otherwise.
They were slow: the day took 23 to 24 cores in every run, twice what it takes on a quiet host. The peak was not run.

### The day

Seed 8101, 240 ticks after 90. No second team formed, for want of time and then of memory.

| Servers | On time | Saved | Incomplete | Late | Regions drained | The sender |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| e9869a51 | 96.65% | 99.995% | 1,283,766 | 237,716 | 7 | Fell behind a little |
| 16a7ad5a | 98.52% | 99.977% | 532,131 | 142,196 | 2 | |
| c6407af5 | 94.82% | 99.883% | 245,942 | 2,108,650 | 1 | Fell behind |
| 16a7ad5a | 98.17% | 99.980% | 754,976 | 78,408 | 0 | Its host took 0.3 core |
| c6407af5 | 57.18% | 99.100% | 506,626 | 18,946,839 | 2 | Its host took 3 cores |
| c6407af5, with the old `bench` and client | 97.77% | 99.970% | 841,897 | 169,320 | 2 | Its host took 0.3 core |
| c6407af5, with no hedged positions; 150 ticks | 95.30% | 99.675% | 834,640 | 495,564 | 3 | Its host took up to 1.6 cores |

The old build had 97.6% and 97.7% in those first 150 ticks. Only the first run was compared with the oracle, and its 8 samples were equal. None had a gap.

**The goal is missed, and every run of the new build was worse than both of the old.** The cause is not known, and may be in part the hosts.

- The worst runs lost results as `late`, while the sender was short of time. Its own CPU time was the same in the three runs that were compared.
- Hedged copies were 5% of the positions, and 9% in the worst run. They leave 40 ms before a close, just as an overloaded tick's results arrive. That was our guess, but the run without them was poor too.
- A drain on a full cluster puts ten servers' work on nine, and moves 600,000 paths twice. The new build drained more often. A later change to that rule was not run here.
- The new build's followers found a leader stalled 4 to 26 times in a run.

Next, run both builds against senders that have cores to spare, with two sending machines.

### The city, and a zone is cut off

Seed 8102, 180 ticks after 90. Three servers are cut off about 65 ticks before the end, or 100 for the old build, and stay so. One run each.

| Build | Teams | On time | Saved | Ticks' worth lost | p50, ms | Cores |
| --- | --- | ---: | ---: | --- | ---: | ---: |
| e9869a51 | Three, by zone | 99.78% | 100% | None before the cut, 0.09 at it, and 0.30 from 25 s later | 473 | 14.8 |
| 16a7ad5a | One | 99.88% | 99.996% | None before the cut, and 0.22 at it | 285 | 9.2 |

The first run's 12 samples equalled the oracle. Each of its teams was near its limit, and the two that were left merged within 5 s of the cut. So a [third team](../teams.md) now needs far more room than a second.
