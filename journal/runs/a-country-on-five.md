# A country on five servers

Every run is five servers of 4 pinned cores on one virtual AMD EPYC, with TLS and mobile delay, through `benchmarks/pinned.py`. Each is **one short run** on its own seed: 24 to 125 ticks, after 30 to 75 of warm-up.
One or two results of each were checked against the oracle, and none of the first two. So they show where the limit lies, and no small difference. The country by day needs 420 ticks for all its peaks, and had about 105.

| Load | Commit | On time | Saved | p50, p99, ms | Cores: matching, all | Search, ms |
| --- | --- | --- | --- | --- | --- | ---: |
| Night | 6084b35f | 98.4% | 100% | 520, 942 | 7.0, 12.5 | |
| Day | 6084b35f | 78.1% | 99.98% | 836, 922 | 11.5, 17.7 | |
| Night | 1887d3f9 | 98.8% | 100% | 514, 922 | 7.8, 13.2 | 434 |
| Day | 1887d3f9 | 70.8% | 99.59% | 799, 971 | 9.8, 17.6 | 485 |
| City | 1887d3f9 | 100% | 100% | 428, 573 | 4.7, 8.3 | 301 |
| Two cities with stalls | 1887d3f9 | 94.7% | 99.80% | 770, 983 | 7.9, 13.7 | 508 |
| Night | 226db2c9 | 100% | 100% | 340, 489 | 4.4, 8.0 | 273 |
| Night, one server down | 226db2c9 | 100% | 100% | 373, 692 | 4.2, 7.4 | 308 |
| Day | 226db2c9 | 95.2% | 99.90% | 778, 954 | 10.5, 17.1 | 518 |
| City | 226db2c9 | 100% | 100% | 293, 438 | 3.7, 6.6 | 207 |
| City with a hot spot | 226db2c9 | 99.56% | 100% | 434, 856 | 6.7, 9.8 | 411 |
| Two cities with stalls | 226db2c9 | 96.6% | 99.87% | 774, 971 | 7.9, 13.5 | 512 |
| City | ef993851 | 100% | 100% | 313, 465 | 4.0, 7.1 | 228 |
| City, all trail queries | ef993851 | 100% | 100% | 238, 647 | 4.5, 7.2 | 208 |
| Two cities with stalls | ef993851 | 97.2% | 99.83% | 774, 991 | 7.5, 13.3 | 462 |
| Clean city | ef993851 | 100% | 100% | 91, 167 | 0.7, 3.2 | 42 |
| The same in JSON | ef993851 | 100% | 100% | 138, 207 | 0.7, 4.8 | 44 |

The host was busy during the city and the day at 1887d3f9. Two crashes at that commit cost 0.31 and 0.29 ticks' worth. Three restarts in turn at ef993851 cost nothing, under 0.01 and 0.02.

## What they show

- **The night is held**, since [running scores](../running-scores.md), at 17 µs a result from 27.
- **The city's gain on one thread did not reach five servers.** A tape's matching fell from 3.75 core-seconds to 2.0, and five regions' from 4.3 to 4.8 only to 3.7 to 4.0. Probes and twenty threads on one memory system
  are the likely causes, and were not told apart. Our wrong guess was that a tape predicts a cluster.
- **The city's latency rose**, from a median of about 220 ms, since [one search](../one-search.md) does after the close what shortlists did before it. That search is two thirds of the critical path, and it is what stalls and the day run into.
- **All but matching did not move:** about 3 cores for the city, and 6.6 for the day.

## In turn with 0.4.0

These are e565b5a and d585c0f7, three short runs each, with one sample a run checked. The host was busy in the old build's first and third runs, and in the new one's first.

| Load | Figure | 0.4.0 | d585c0f7 |
| --- | --- | --- | --- |
| Night | On time | 88.7%, 99.1%, 70.7% | 99.995%, 100%, 100% |
| | µs a result | 30.3, 27.0, 32.6 | 17.0, 17.1, 17.9 |
| Day | On time | 57.5%, 77.1%, 31.5% | 87.4%, 97.3%, 93.0% |
| City | Cores | 9.0, 7.1, 7.6 | 7.7, 7.0, 6.4 |
| | p99, ms | 819, 287, 293 | 750, 428, 389 |

## After ledgers and packed labels

Each is one run of 30 to 70 ticks on a quiet machine. The first three pairs ran in turn, on a seed that the profiles had used, and with no samples. The others have a new seed, and their few samples were right; the days had none.
The gains are those of [ledgers](../ledgers.md), [packed labels](../packed-labels.md), [fewer requests](../fewer-requests.md) and [busier cores](../a-regions-cores.md) together.

| Load | Commit | On time | Saved | p50, p99, ms | Cores: matching, all | Critical path, and its search, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Day | 6d41591b | 95.2% | 99.96% | 852, 926 | 11.5, 17.8 | 864, 571 |
| | 9bb5614c | 99.87% | 99.997% | 737, 881 | 9.1, 14.3 | 740, 501 |
| City | 6d41591b | 100% | 100% | 281, 541 | 3.6, 6.4 | 300, 209 |
| | 9bb5614c | 100% | 100% | 225, 276 | 3.0, 5.5 | 235, 172 |
| Night | 6d41591b | 100% | 100% | 274, 377 | 3.6, 6.5 | 289, 214 |
| | 9bb5614c | 100% | 100% | 240, 326 | 2.9, 5.6 | 250, 173 |
| Day, one server down | c993462e | 98.8% | 99.998% | 844, 946 | 8.1, 12.9 | 820, 587 |
| Day, with a surge in its second city | c993462e | 97.4% | 99.78% | 852, 913 | 9.6, 16.2 | 835, 572 |
| City with a hot spot | c993462e | 99.06% | 99.998% | 565, 909 | 7.7, 11.5 | 633, 537 |
| Two cities with stalls | c993462e | 99.87% | 99.92% | 598, 901 | 6.2, 11.2 | 626, 358 |

- **A result by night** took 14.1 µs, from 16.2.
- **The hot spot is not held**, even with [throngs](../throngs.md). This run has another seed and stretch of ticks than the earlier one, so the two do not compare.
- **One city's surge is not its own by day.** The other twelve had 97.3% to 99.4%.
- **300,000 queries that started on one tick** in the clean city left the others at 100%. The newcomers' first results were spread over three more ticks.
- **A switch behind nginx**, from five servers of 3 cores to four, left the Java client's feeds with no stale result. Each of 20 plain subscribers lost two, and senders with one attempt 0.01 of a tick's positions. The standby lagged 198 ms, and 294 at most.

## In turn with 0.4.0 again

Each run has a seed that nothing was tuned to, and one sample, which was right. The host was busy in the new build's third night.

| Load | Figure | 0.4.0 | 9dc42d1b |
| --- | --- | --- | --- |
| Day, to tick 95 | On time | 64.2%, 74.8%, 84.3% | 99.73%, 99.79%, 99.89% |
| | Cores | 17.2 to 17.9 | 14.3 to 15.0 |
| Night | On time | 98.3%, 95.9%, 98.8% | 100%, 100%, 98.2% |
| | µs a result | 25.2, 28.4, 25.0 | 14.1, 14.2, 20.0 |
| City | Cores | 7.1, 7.0, 7.0 | 5.6, 5.0, 5.1 |
| | p99, ms | 291 to 303 | 276 to 309 |

The hot spot lasted from tick 40 to 100, and ticks 45 to 115 were measured, so they have both [its forming and its break-up](../moving-throngs.md). Every run saved at least 99.998%.

| Figure | 0.4.0 | 65bab9b0 |
| --- | --- | --- |
| On time | 97.35%, 98.82%, 98.81% | 99.89%, 100%, 99.80% |
| p50, ms | 342, 375, 399 | 249, 257, 256 |
| p99, ms | 831, 831, 807 | 848, 680, 848 |
| Cores: matching | 7.3, 9.2, 8.9 | 4.1, 3.6, 4.7 |
| Cores: all | 10.6, 12.2, 11.8 | 6.9, 6.1, 7.2 |
| Busiest server's matching over the mean | 1.58, 1.41, 1.26 | 1.76, 1.41, 1.66 |

## The release, on a slow host

One run a cell, on new seeds, of ticks 60 to 95. This host was slow: 0.4.0 took 9.6 cores for the city where it had taken 7.0, and 39.7 µs by night where it had taken 25 to 28.

| Load | Figure | 0.4.0 | 5e597480 |
| --- | --- | --- | --- |
| City | On time; p99, ms; cores | 100%; 502; 9.6 | 100%; 379; 6.3 |
| Night | On time; saved; µs a result | 78.6%; 99.96%; 39.7 | 100%; 100%; 20.0 |
| Day | On time; saved; cores | 24.1%; 98.5%; 16.9 | 96.4%; 99.996%; 18.3 |
| Day, one server down | The same | | 97.2%; 100%; 14.4 |
| The whole day, to tick 420, with no samples | The same | | 95.5%; 99.986%; 17.9 |
| Two cities with stalls | The same | | 95.5%; 99.08%; 13.5 |

- **The day has no slack for a slow host.** The pause's work then runs 160 to 200 ms into the next tick, and every tick has stale results.
- The host also withheld cores during the old build's day and during the stalls. These runs cannot tell whether [the new order of work](../probes-first.md) costs the stalls anything, or what [a settled heap](../a-settled-heap.md) gains.
- That heap's price shows: a server's peak resident memory was 7.3 GB in the city and 12.9 by night, against 4.4 and 9.9 for 0.4.0. In the whole day it was 15.9.
