# Three sites

The design is in [three-sites](../three-sites.md). Links had 0.1% loss each way, jitter of a fifth, and BBR. Traffic was everyday, with mobile delay. Every row is one run. *Before* is d54a8ef5, unless a section names another. No checked answer was wrong.

## The city on one machine, with eight relays

`benchmarks/scorecard sites-30` and `sites-70`, on 32 quiet cores with packets of 1,500 bytes, seeds 681 to 683. Here *before* is aa19a1f9, which has the new rig, and *after* is 0809fd16, which [renews BBR](../pacing-between-sites.md) and has the two fixes for a lost site. They ran alternately.
After 55 ticks of warm-up and 55 without a fault, one site was cut off for 4 s. Fifteen seconds later another lost power for 14. The first columns are of the first 52 ticks.

| Round trip, ms | Build | On time | Saved | p50, ms | Slowest, ms | The cut: stale, refused, in ticks | The power cut |
| ---: | --- | ---: | ---: | ---: | ---: | --- | --- |
| 30 | Before | | | | | Over 1, 0.18 | 8.0, 0.27 |
| 30 | After | 100% | 100% | 566 | 737 | 0, 0 | 2 results, 0 |
| 30 | Before | 99.54% | 99.98% | 674 | 1,303 | 1.6, 0.01 | 5.6, 0.05 |
| 30 | After | 100% | 100% | 501 | 643 | 0, 0 | 0, 0 |
| 70 | Before | | | | | 4.2, 1.3 | 0.87, 0.07 |
| 70 | After | 100% | 100% | 671 | 815 | 0, 0.04 | 0.12, 0.02 |

A time limit ended two runs of *before* ahead of their check, and the empty cells were not kept. The host held back 7% of the cores' time in the one at 70 ms.
Three teams had formed before the faults in the other four. Six faults are few, since the cost depends on where in a tick one falls: those at 30 ms began 210 to 720 ms after a close.

The sites exchanged 72 to 83 MB/s. The relays dropped nothing, and the busiest took 0.21 of a core.

## The city on six separate machines of 4 cores

The runs on one machine, below, left a question that it could not answer: was the new build worse at 30 ms, or was the relay full?

Four clusters ran side by side, each with two servers at a site and a sender that was near to all. Their links had 0.1% loss each way, jitter of a tenth, BBR and packets of 9,000 bytes. So they lost a sixth as many packets for each byte as the relay's.
After 65 ticks of warm-up and 68 to 81 without a fault, one site was cut off for the last 9 to 22. The new build is 9a48db1c, and the seed 9112. Order and gaps were checked, but no answer against the oracle.

| Round trip, ms | Build | Deadline, ms | Teams | On time | Saved | p50, ms | The lost site, in ticks |
| ---: | --- | ---: | --- | ---: | ---: | ---: | ---: |
| 30 | Before | 1,000 | Two, then one | 99.66% | 100% | 688 | 4.1 |
| 30 | After | 1,000 | Two, then one | 100% | 99.997% | 549 | 3.0 |
| 30 | After | 1,000 | Two, then one | 100% | 99.990% | 516 | 0.06 |
| 30 | After | 1,000 | Held to one | 99.989% | 99.94% | 483 | 0.33 |
| 70 | Before | 1,000 | Two, then one | 75.4% | 99.98% | 963 | 20.6 of 21 |
| 70 | After | 1,500 | Three, then two | 100% | 99.998% | 754 | 0.04 |
| 70 | After | 1,500 | Two | 99.96% | 99.95% | 729 | 0.02 |
| 70 | After | 1,500 | Held to one | 99.96% | 99.998% | 725 | 0.36 |

**Here the new build is the better one, and holds the city.** It misses the goal for a lost site at 30 ms in two runs of three, and for saved positions in two of six. The 3.0 ticks were not traced.
These runs do not say whether the relay or its smaller packets made the difference.

## The city on one machine, with one relay

`benchmarks/scorecard sites-30` and `sites-70`, at 30b0384f, on 32 quiet cores. After 55 ticks of warm-up and 62 without a fault, a site lost power for 14 s. **Every goal was missed, and at 30 ms the new build was worse.**

| Round trip, ms | Build | Deadline, ms | On time, first 58 ticks | Saved, those | p50, those, ms | On time, with the lost site | Seal, copy, write: mean ms of the whole run |
| ---: | --- | ---: | ---: | ---: | ---: | ---: | --- |
| 30 | Before | 1,000 | 71.9% | 99.90% | 918 | 62.1% | 307, 55, 86 |
| 30 | After | 1,000 | 9.4% | 98.49% | 1,622 | 9.8% | 335, 293, 633 |
| 30 | After | 1,000 | 27.7% | 95.65% | 1,155 | 24.0% | 349, 206, 308 |
| 70 | Before | 1,000 | 7.5% | 99.78% | 1,253 | 5.9% | 209, 77, 286 |
| 70 | After | 1,500 | 67.0% | 99.85% | 1,004 | 56.6% | 234, 240, 310 |
| 70 | After | 1,500 | 98.8% | 99.998% | 844 | 87.1% | 235, 132, 104 |

The two runs of *before* were ended by a time limit as `bench` finished. The new build has other changes too. In all four of its runs three teams formed, and at 30 ms they merged again within 35 s.
With a site lost, every run refused positions, up to 6.4% of the whole run's, and acknowledgements took 5 s or more.

A seal of ten round trips in both builds says that the links were full. [The relay was](../pacing-between-sites.md). The candidates were:

- The relay has one core, and its load was not recorded. Separate machines would settle that.
- Three teams each send every result to two sites, six times the bytes of one team before. A copy that is overdue is sent up to twice more.
- A timeout of 20 ms may fire for packets that are only queued.
- Followers called a leader stalled 16 to 97 times a run. An election moves a shard's traffic to connections whose rate BBR has yet to learn.

## Each change, at a small load

Three servers of one core, 70 ms apart, with 150,000 vehicles and the usual deadline, for 40 ticks beside other work. Each row adds to the one above. Times are the critical path's means, in ms.

| Build | All | Seal | Serve and load | Search | Probe and merge | Copy | Write | On time | Saved |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Before | 893 | 185 | 185 | 83 | 198 | 100 | 131 | 89.2% | 100% |
| Pipelined appends, the shorter timeout, waits by distance | 776 | 129 | 167 | 66 | 191 | 108 | 114 | 93.5% | 99.987% |
| Reads from the near replica | 743 | 136 | 67 | 79 | 210 | 116 | 135 | 100% | 99.988% |
| Results sent to both sites, and the watermark at the close | 639 | 151 | 76 | 104 | 205 | 87 | 16 | 99.3% | 99.964% |

A quicker seal no longer hid that a gateway's last positions were still on their way. The last row was before a seal awaited gateways that had promised no watermark.

## A quarter of the city on six servers of one core

That last build, for 64 ticks with a site lost in the last 14, on a machine with a load average of 60.

| Round trip, ms | Build | On time | Critical path, ms | The lost site, in ticks |
| ---: | --- | ---: | ---: | ---: |
| 30 | Before | 87.3% | 899 | 5.6 |
| 30 | After | 97.4% | 706 | 1.3 |
| 70 | After, with a deadline of 1,500 ms | 97.0% | 1,007 | 1.9 |
