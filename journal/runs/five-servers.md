# The city on five machines

Every run without faults on five virtual machines of 4 cores, with TLS and 60 ticks of warm-up. No check found a fault. Latency
marked * is on the load generator's clock, which was later found to be tens of milliseconds from the cluster's.

| Commit | Traffic, seed, ticks | On time | p99 ms | Matching ms | All CPU ms | Resident GB |
| --- | --- | --- | --- | --- | --- | --- |
| `5f73dcc` | steady, 1, 45 | 100% | 147* | 655 | 4,437 | 5.9 |
| `5f73dcc` | rush hour, 4, 300 | 100% | 244* | 724 | 4,316 | 9.0 |
| `6cd8a06` | dirty, 11, 60 | 100% | 668* | 857 | 4,219 | 6.9 |
| `6cd8a06` | countryside, 12, 60 | 100% | 537* | 997 | 3,702 | 7.3 |
| `6cd8a06` | parked ties, 13, 60 | 100% | 253* | 728 | 3,593 | 7.3 |
| `6cd8a06` | event crowd, 14, 60 | 100% | 184* | 772 | 3,399 | 7.3 |
| `6cd8a06` | sparse reports, 15, 60 | 100% | 133* | 723 | 3,046 | 7.3 |
| `c51f15e` | rush hour, 21, 3,600 | 100% | 111* | 624 | 3,027 | 7.4 |
| `5b06aae` | rush hour, 31, 300 | 100% | 165* | 564 | 3,116 | 7.2 |
| `5b06aae` | seven scenarios, 41 to 47, 60 | 99.93% or more | | | | |
| `4ee9a41` | rush hour, 32, 300 | 100% | 186 | 561 | 3,127 | 7.3 |
| `4ee9a41` | rush hour, 33, 300 | 100% | 156 | 590 | 3,185 | 7.4 |

- **Memory.** The first long run passed the 8 GB goal, though the heap held only 2.4 GB after collection: G1 grows to its limit. The
  limit went from 45% of the machine to 35%.
- **CPU.** The first profile's largest item was not matching but the gateway looking up each position's edge, one cache miss after
  another. A batch's lookups now overlap. The log, with its three copies, is now over 40% of all CPU.
- **A misread profile.** Sampling every 2 ms gave a total of 1.8 core-seconds against a measured 4.4, probably because the kernel's
  timer ticks less often than that. At 10 ms the totals agree within 6%.
- **Parked ties got worse** once searches had a budget: 146 results were given up in one tick, in a run with 16M lookups and 20,510
  moved paths a tick against 4.4M and 2,712 before. The seed differed too. [jumps.md](../jumps.md#parked-ties) has the likely cause.

## With drafts

All on the cluster's clock. No check found a fault.

| Commit | Traffic, seed, ticks | On time | p99 ms | Matching ms | All CPU ms | Resident GB |
| --- | --- | --- | --- | --- | --- | --- |
| `d3744f0` | rush hour, 305, 80 | 100% | 50 | 489 | 2,390 | 7.4 |
| `48c4e29` | rush hour, 421, 300 | 100% | 46 | 414 | 1,992 | 7.4 |
| `48c4e29` | rush hour, 422, 300 | 100% | 49 | 418 | 2,028 | 7.5 |
| `48c4e29` | rush hour with 1% stragglers, 423, 300 | 100% | 61 | 534 | 2,227 | 7.4 |
| `48c4e29` | seven scenarios, 431 to 437, 60 | [the table](figures-of-c7d8627.md#hard-traffic) | | | | |
| `a8effa3` | rush hour under the profiler, 472, 120; its verdict was not collected | 100% | 46 | 431 | 2,142 | |
| `067c278` | rush hour, 401, 3,600 | 100% | 35 | 441 | 2,277 | 7.4 |

The manual's hour and profile are the last two rows. At `5b06aae` the seven scenarios had cost 562, 723, 793, 818, 698, 703 and 2,708 ms of
matching, in the manual's order, with p99s of 174 to 782 ms.
