# Faults on forty servers

The goals were at most one stale tick for a lost server and none at its return, no position refused, all on time 3 ticks after a partition, and
10 and 15 s to save and to match after a power cut. **Only one of the 18 single faults met its goals in full, and the partition and the power cut missed theirs.** These are the runs of f0d3899.
[Forty regions](../forty-regions.md) and [the power cut](../power-cut.md) have the causes.

40 servers of 2 cores and one load machine of 8. 2,000,000 vehicles, 50,000 queries, mobile delay, 40 ticks of warm-up. Each run was played once.
Hosts are shared, and their speed varies up to twofold. No server stopped by itself.

A stale cell gives the number of ticks with any stale result, then each one's stale share in % and, in brackets, its distance from the second of the fault.
Tick -1 closes half a second into that second. "From the return on" lasts until the next fault, about 25 s after this one, so it may include noise.
"Whole ticks lost" sums the shares. A tick has about 1,810,000 positions. The moment is when the fault was ordered; it took up to 0.7 s to apply.
A power loss is followed by a start after 5 s. Pauses and cuts last 8 s.

## Run 1: everyday traffic through our client (seed 73101, 680 measured ticks)

- No fault, first 60 measured ticks: 100% on time, none refused. The median tick had p50 394 ms and p99 413 ms; the worst tick's p99 was 664 ms.
- CPU of a server, ms/s, mean (most): process 491 (602), machine 715 (924), steal 20 (160).
- Start: 16 ticks with stale results, in %: 100, 100, 100, 100, 74, 34, 15, 6.4, 10, 4.3, 3.7, 1.8, 1.5, 4.1, 2.4, 0.47. 72,641 positions were refused.
- The first two control leaders also led a shard.

| Fault | Moment (s in epoch) | Stale at the fault: ticks: % (tick) | Stale from the return on | Whole ticks lost | Positions refused |
|---|---|---|---|---|---|
| Control leader loses power | 5.1 | 2: 42.6 (-1), 1.5 (+0) | 4: 0.03 (+5), 4.4 (+7), 0.26 (+8), 0.01 (+12) | 0.49 | 4,913 |
| Shard leader paused | 9.4 | 6: 100 (-1), 2.1 (+0), 4.3 (+1), 0.43 (+2), 0.07 (+3), 0.56 (+4) | 0 | 1.07 | 2,366 |
| Control leader paused | 2.8 | 5: 0.08 (-2), 0.05 (-1), 11.7 (+0), 0.35 (+1), 0.12 (+4) | 17: 0.11 (+7), 3.6 (+8), 3.3 (+9), 2.0 (+10), 2.0 (+11), 1.4 (+12), 7.5 (+13), 2.2 (+14), 1.6 (+15), 0.57 (+16), 1.1 (+17), 6.0 (+18), 2.6 (+19), 0.49 (+20), 0.22 (+21), 0.21 (+22), 0.22 (+23) | 0.47 | 28,000 |
| Shard leader cut off | 8.2 | 9: <0.01 (-2), 100 (-1), 13.3 (+0), 1.7 (+1), 2.4 (+2), 2.1 (+3), 0.71 (+4), 0.57 (+5), 0.20 (+6) | 0 | 1.21 | 100,186 |
| Control leader cut off | 5.7 | 2: 6.2 (+0), 0.23 (+1) | 2: 0.24 (+12), 0.08 (+13) | 0.07 | 10,000 |
| Shard leader loses power | 1.2 | 2: 70.5 (-1), 2.4 (+0) | 1: 0.02 (+5) | 0.73 | 26,000 |
| Control leader loses power | 8.7 | 2: 1.3 (-1), 1.4 (+0) | 1: 0.63 (+5) | 0.03 | 0 |
| Shard leader paused | 4.3 | 2: 8.4 (-1), 4.9 (+6) | 1: 2.8 (+7) | 0.16 | 4,000 |
| Control leader paused | 1.1 | 7: 5.1 (-1), 1.7 (+0), 7.5 (+2), 4.3 (+3), 1.9 (+4), 1.0 (+5), 0.17 (+6) | 6: 0.16 (+7), 0.26 (+8), 1.2 (+9), 5.8 (+10), 6.4 (+11), 0.58 (+12) | 0.36 | 1,085 |
| Shard leader cut off | 5.8 | 1: 4.8 (+0) | 0 | 0.05 | 28,140 |
| Control leader cut off | 1.5 | 2: 8.4 (-1), 8.9 (+0) | 0 | 0.17 | 0 |
| Shard leader loses power | 8.2 | 1: 45.9 (-1) | 0 | 0.46 | 0 |
| Control leader loses power | 4.1 | 2: 5.1 (-1), 0.04 (+0) | 3: 3.2 (+6), 1.6 (+7), 0.30 (+8) | 0.10 | 6,632 |
| Shard leader paused | 9.6 | 5: 0.31 (-2), 8.4 (-1), 2.2 (+0), 0.60 (+1), 0.02 (+2) | 0 | 0.12 | 18,000 |
| Control leader paused | 7.7 | 4: 3.0 (-1), 7.9 (+0), 0.01 (+2), 5.8 (+3) | 0 | 0.17 | 774 |
| Shard leader cut off | 2.2 | 2: 100 (-1), 1.9 (+0) | 0 | 1.02 | 6,216 |
| Control leader cut off | 3.4 | 1: 2.4 (-1) | 1: 0.73 (+7) | 0.03 | 0 |
| Shard leader loses power | 8.8 | 2: 4.3 (-1), 2.1 (+0) | 1: 0.02 (+9) | 0.06 | 27,679 |

| Five servers cut off for 10 s, two of them one shard's | |
|---|---|
| Saved in those 10 ticks | 92.3% |
| On time during the cut | none for 10 ticks, and 78% in the tick before |
| On time from the heal, tick by tick | 65.6, 95.6, 89.6, 94.2, 98.6, 100%: whole after 5 ticks. Later two ticks lost 0.02% and 0.17%. |

| Power cut of all 40; seconds from the start of the processes | First reached | Stays there from |
|---|---|---|
| 90% saved | 23 | 39 |
| 99% saved | 36 | 40 |
| 90% on time | 53 | 81 |
| 99% on time | 88 | 91 (100% for the last 6 ticks of the run) |

The first exact results came at 48 s. One shard had no leader at 34 s, which held saving at 92%; two of its three servers logged stalls of over 1 s while starting.
The load generator fell up to 927 ms behind in this outage, and kept 366,654 positions until too late.

Checked: 41,862,310 results for order and gaps, and 40 against the oracle (27 in or just after a disturbance): no fault.
All 7,152 unknown outcomes were settled. That nothing acknowledged was lost rests on those samples, not on an export.

## Run 2: everyday traffic through 600 plain connections that obey /readyz (seed 73102, 170 measured ticks)

- Run 1's oracle check ran on the load machine throughout, at idle priority. When sampled in the warm-up, the machine was 44% idle.
- Start: the first 60 ticks all had stale results (72.4% on time in the warm-up, 95.7% in the 35 ticks before the first fault).
  3,596,164 positions were refused in the warm-up, and the generator kept 898,000 until too late. It was at most 23 ms behind afterwards.
- CPU of a server, ms/s, mean (most): process 729 (1,081), machine 1,042 (1,523), steal 51 (190).
- The control leader also led a shard.

| Fault | Moment (s in epoch) | Stale at the fault: ticks: % (tick) | Stale from the return on | Whole ticks lost | Positions refused |
|---|---|---|---|---|---|
| Shard leader loses power | 2.9 | 2: 62.3 (+0), 1.5 (+1) | 1: <0.01 (+24) | 0.64 | 60,547 |
| Shard leader paused | 9.2 | 4: 100 (-1), 7.8 (+0), 5.3 (+1), 0.35 (+2) | 3: 2.7 (+11), 1.4 (+12), 0.02 (+13) | 1.18 | 65,848 |
| Shard leader cut off | 4.5 | 7: 18.3 (-1), 13.5 (+0), 3.0 (+1), 5.6 (+2), 0.37 (+3), 0.02 (+4), 0.92 (+6) | 4: 0.25 (+7), 0.05 (+14), 0.27 (+15), 0.79 (+16) | 0.43 | 181,829 |
| Control leader loses power | 0.7 | 5: 0.80 (-1), 100 (+0), 93.9 (+1), 9.2 (+2), 7.0 (+3) | 20: 2.4 (+4), 2.5 (+5), 1.1 (+6), 0.65 (+7), 0.55 (+8), 0.05 (+9), 14.1 (+10), 3.0 (+11), 0.94 (+12), 0.11 (+13), 0.16 (+16), 0.03 (+17), 0.41 (+19), 81.4 (+20), 7.8 (+21), 1.1 (+22), 0.86 (+23), 0.21 (+24), 0.07 (+25), 0.13 (+27) | 3.28 | 1,333,989 |

| Five servers cut off for 10 s, two of them one shard's | |
|---|---|
| Saved in those 10 ticks | 90.1% (72% in the first) |
| On time during the cut | none for 12 ticks |
| On time from the heal, tick by tick | 0, 80, 85, 92, 96, 96, 94, 97, 98, 99, 93, 98, 99.9, 100%: whole after 13 ticks |

Checked: 12,230,063 results for order and gaps, and 40 against the oracle (34 in or just after a disturbance): no fault. All 348,206 unknown outcomes were settled.

## Run 3: the clean city on 40 and on 100 servers of 2 cores (seeds 73103, 73104)

| | 40 servers, 40 ticks, no fault | 100 servers, 80 ticks, one fault |
|---|---|---|
| On time | 100% | 74.8% (79.3% in the 53 ticks before the fault, 66.0% in the 27 after) |
| Close to receipt, p50 / p99 | 136 / 420 ms | 754 / 926 ms |
| Saved | 99.990% | 98.72% |
| Stale ticks: warm-up, measured | 6, 0 | 14, 33 |
| A server's process CPU over the measured ticks | 262 ms/s | 286 ms/s |
| All servers' process CPU, and matching | 10.5 and 1.0 cores | 28.6 and 1.4 cores |
| A server over 20 s, mean (most): process | 257 (348) | 418 (923) |
| The same: compiler threads, mean | 60 | 171 |
| The same: steal | 23 (487) | 58 (757) |
| Checked: results, oracle samples | 4,000,000, 8: no fault | 6,000,000, 8: no fault |

On 100, a shard's leader lost power for good at measured tick 55. That cost one whole tick and 2.6% of the next, with 99.6% or more saved.
The run was already disturbed: in the stale ticks that were looked at, nearly all regions began to load 0.6 to 1.3 s after the close, against about 0.1 s in quiet ones.
One healthy server stood still 18 times, for 8.9 s in all, and was seen down. It is a likely cause, but that is not proved.
