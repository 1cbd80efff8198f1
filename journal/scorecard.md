# Measuring on machines that change speed

A change used to be judged by one run on separate machines. That failed: the same build on the same 20 machines took ten cities 100% on time
with 20.5 cores, and 45 minutes later 7% with 33. We first took the second figure for a regression, and read eight commits before running the old build again.
Only runs made in turn, minutes apart, compare builds. `benchmarks/pinned.py` exists for that. It gives each server its own cores and network
namespace on one quiet machine, and plays the faults too.

*Old* is f75c0eb: 55da99f's servers with the flicker traffic. Every run has mobile delay and sparse edge ids.

## One quiet machine, five pinned servers

Three runs each in turn, 30 ticks after 30. New is 1e6246a. Answers were checked for order and gaps only.

| Traffic | Build | On time | Stale ticks in the warm-up | p50, ms | p99, ms | Matching / all, core-s |
| --- | --- | --- | --- | --- | --- | --- |
| Clean | Old | 100% | 1 to 2 | 66, 55, 56 | 110, 90, 84 | 0.83 / 3.8 to 4.4 |
| | New | 100% | 1 | 96, 98, 98 | 115, 120, 120 | 0.69 / 3.1 to 3.2 |
| Everyday | Old | 98.28%, 99.96%, 99.41% | 17 to 20 | 295, 322, 391 | 918, 901, 909 | 6.0 / 9.8 |
| | New | 100% in each | 3 | 350, 371, 344 | 598, 700, 688 | 4.5 / 7.9 |

Clean latency is the price of deleting [drafts](drafts.md). We kept the deletion, since the share on time comes first.

## Separate machines

One run each. Rows next to each other that differ only in the build were run in turn, with one seed. The last column counts answers compared with the oracle; none was wrong.

| Load | Servers | Build | On time | p50 / p99, ms | Core-s | Samples |
| --- | --- | --- | --- | --- | --- | --- |
| Everyday | 5 × 4 | Old | 95.91% | 709 / 938 | 10.7 | 0 |
| | | f08f067 | 99.96% | 569 / 848 | 9.5 | 0 |
| Everyday | 40 × 2, hosts quiet | Old | 99.55% | 586 / 926 | 27.9 | not read |
| | | 9b1fde5 | 98.95% | 598 / 913 | 22.0 | not read |
| Everyday | The same 40, 35 minutes later | Old | 79.57% | 901 / 934 | | 0 |
| | | f08f067 | 97.83% | 815 / 922 | 25.3 | 0 |
| Everyday | Another 40 | Old | 73.54% | 905 / 930 | 37.0 | 0 |
| | | be0231a | 92.72% | 836 / 918 | 29.3 | 0 |
| Clean | 3 × 2 | Old | 2.2% | 979 / 48,759 | 3.2 | 0 |
| | | be0231a | 2%; a later run of f08f067, stopped early, had 40% to 85% a tick | | | |
| Ten cities | 20 × 4, hosts quiet | 9b1fde5 | 50.3% | 897 / 963 | 33.4 | not read |
| | | 8ba36fe | 100% from the 15th tick | 352 / 807 | 20.5 | 0 |
| Ten cities | 12 × 4, hosts quiet | a40ce07 | 84.5% | 635 / 942 | 17.5 | 0 |
| Ten cities | 20 × 4, hosts busy | 1e6246a | 16.8% | 901 / 1,114 | 34.6 | not read |
| | | 8ba36fe | 6.7% | | 33.1 | 0 |
| | | f1791c7 | 9.4% | 901 / 1,155 | 35.6 | not read |
| Clean | 5 × 4 | 1e6246a | 100% | 131 / 206 | 3.4 | not read |
| Everyday | 5 × 4 | 1e6246a | 99.71% | 766 / 877 | 10.7 | 10 |
| 5,000 jump | 5 × 4 | f1791c7 | 99.94% | 185 / 836 | 4.9 | 3 |
| Everyday | 5 × 4 | c46241d | 98.06% | 791 / 913 | 11.0 | 6 |
| Everyday, the subscriber 106 ms ahead | 40 × 2 | c46241d | 74.27%; 11 points of the rest late | 844 / 918 | 30.0 | not read |
| Everyday, that clock corrected | 40 × 2 | c46241d | 83.92% | 872 / 922 | 29.1 | 0 |
| Everyday, 15 faults | 40 × 2 | 1e6246a | 68.7% | | 28.6 | 1 |
| Everyday, 5 faults, a plain pool | 40 × 2 | f1791c7 | 65.5%, and 67% saved | | | 0 |

The goals were 99.99% with a p99 of 150 ms for everyday traffic, 100 ms and 1.5 core-seconds for clean, and 99.9% for ten cities. None is met on the busy hosts.

- Between 9b1fde5 and 8ba36fe a handover began to read its windows in one pass, and the engine's turn moved to another tick.
- On 40 servers, answering other regions' probes is two thirds of matching. A server also sends and gets 10,000 TCP segments a second, which the tunnel makes cost half a core.
- `bench` sends by its own machine's clock. One that lags the cluster's by over 25 ms has timely positions counted as refused, and one that is ahead marks results late.
- `bench` drops a sample whose result was incomplete, or whose window has positions of unknown outcome. A run with many faults is left with few.

## At f0d3899

`bench` now [keeps to the cluster's clock and keeps its samples](measuring.md), so the last two notes above no longer hold. *Old* is now 959febb, driven by the same `bench`.

On one quiet machine, five pinned servers, three runs each in turn. All twelve were 100% on time and saved, with 12 samples each.

| Traffic | Build | p50, ms | p99, ms | Matching, ms | All, ms |
| --- | --- | --- | --- | --- | --- |
| Everyday | Old | 352, 358, 352 | 610, 627, 733 | 4,389, 4,327, 4,132 | 7,950, 7,763, 7,556 |
| | New | 367, 295, 338 | 492, 481, 500 | 3,879, 3,589, 3,984 | 6,904, 6,514, 7,228 |
| Clean | Old | 99, 97, 98 | 131, 137, 121 | 653, 687, 687 | 3,048, 3,124, 3,154 |
| | New | 104, 108, 102 | 129, 131, 211 | 755, 753, 706 | 2,977, 3,090, 2,997 |

**The clean city got worse**, by 6% at the median and 10% in matching. Results now [wait for their copy](copy-first.md), which promise 3 needs. For the matching we suspect
balancing by wall time: on separate machines it moved 4,000 to 6,000 paths a tick, where the old build moved 1,300 to 2,200. That was not tested by itself.

On separate machines, one run a row. No sample was wrong; a dash is a check that was stopped before it ended. The hosts were quiet for the first four rows only.

| Load | Servers | Build | On time | p50 / p99, ms | Matching / all, core-s | Stale ticks at the start | Samples |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Everyday | 5 × 4 | Old | 100% | 301 / 467 | 3.6 / 5.7 | 1 | – |
| Clean | 5 × 4 | Old | 100% | 91 / 146 | 0.5 / 2.4 | 2 | – |
| Clean | 3 × 2 | Old | 100% | 201 / 512 | 0.4 / 1.7 | 8 | – |
| Everyday | 40 × 2 | Old | 100% | 297 / 680 | 6.6 / 14.7 | 5 | – |
| Everyday, in turn | 5 × 4 | Old | 99.988% | 528 / 860 | 5.3 / 8.8 | 9 | 60 |
| | | New | 100% | 446 / 799 | 4.0 / 7.6 | 18 | 60 |
| Everyday, 180 ticks | 5 × 4 | New | 99.989% | 494 / 881 | 4.9 / 8.1 | 13 | – |
| Everyday, 100 ticks | 5 × 4 | New | 99.981% | 541 / 905 | 5.1 / 8.7 | 7 | 60 |
| Clean, in turn | 5 × 4 | 8579d80 | 100% | 156 / 297 | 0.8 / 3.6 | 2 | 64 |
| | | Old | 100% | 144 / 218 | 0.7 / 3.8 | 3 | 64 |
| Clean | 5 × 4 | New | 100% | 172 / 287 | 0.9 / 3.6 | 3 | – |
| Clean | 5 × 4 | New | 100% | 168 / 238 | 0.8 / 3.4 | 4 | 64 |
| Stale fixes | 5 × 4 | New | 100% | 256 / 365 | 1.9 / 5.1 | 10 | 16 |
| Flicker | 5 × 4 | New | 100% | 346 / 688 | 2.7 / 5.9 | 7 | 16 |
| Lonely | 5 × 4 | New | 100% | 218 / 387 | 1.5 / 4.6 | 4 | – |
| Wild points | 5 × 4 | New | 100% | 214 / 344 | 1.3 / 4.2 | 9 | 16 |
| Query churn | 5 × 4 | New | 100% | 230 / 303 | 1.4 / 4.5 | 12 | 16 |
| Fleet churn | 5 × 4 | New | 100% | 177 / 369 | 1.1 / 3.9 | 5 | 16 |
| 5,000 jump | 5 × 4 | New | 100% | 180 / 283 | 1.1 / 4.1 | 7 | 16 |
| Everyday and a surge of 100,000 | 5 × 4 | New | 80.1% | 909 / 1,114 | 4.9 / 9.0 | 7 | 16 |
| Moving hot spot | 16 × 4 | New | 100% | 88 / 146 | 1.0 / 6.5 | 1 | 16 |
| Ten cities, 97% saved | 20 × 4 | New | 69.2% | 918 / 1,057 | 8.9 / 34.0 | All 20 | – |
| Ten cities, 79% saved | 12 × 4 | An earlier commit | 2.3% | 930 / 1,180 | 4.2 / 24.6 | All 20 | – |
| Clean, one killed after 54 of 360 ticks | 3 × 2 | New | 14.7%, then 6.8% | 926 / 4,686 | 0.5 / 2.5 | All 60 | – |

- The runs on 40 and 100 servers are in [the fault matrix](runs/fault-matrix.md).
- Of the 12 stale ticks in the two long everyday runs, 5 were the first after a handover.
- On those three small servers, whose hosts took a tenth of the cores, the old build and then the new were played again without a kill. Neither had recovered from its start after 100 ticks.
- Starts may have got worse. In one, a healthy server was marked down in the third tick, and 30% of results stayed incomplete until the next turn of the epoch.
- Everyday matching is 5 to 7 times the clean city's, against a goal of 4. [Stays](stays.md) has the roofline that says why this design cannot reach it.
