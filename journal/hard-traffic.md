# Measuring the traffic that fleets send

The benchmark flattered the product. Vehicles reported in one fixed order with small ids, which the log had learnt to exploit, and the
only riders that jumped did so once. An outside load generator measured half as much CPU again, and 84% on time where we had 100%.

## What changed in the load

| Choice | Why |
| --- | --- |
| A new order every tick, for every user of `Traffic` | As an option it would have left the tests on the easy order. It also weakened tests that picked a vehicle by its place in a batch, which had to be mended. |
| Sparse ids in `bench` only | `demo` prints ids for people to copy. |
| A stale fix starts a new ride under a new id | Keeping the id would make two jumps, into the cached place and back, which no phone does. The timetable is a pure function, so queries can be planned before any tick is driven. |
| Every new trip of an ordinary vehicle starts stale | That keeps 5% of all windows split, the harder reading of what fleets report. |
| Half of the oracle's samples come from costly riders | One in twenty would otherwise be. |
| A batch counts as sent in time if it leaves 25 ms before the close | With mobile delay, 2.2% do not. |

## c7d8627 under that load

Separate machines, the city, 110 to 160 ticks after 60 of warm-up, one run each. Five servers have 4 cores, and forty have 2. The
first four rows had 8 to 16 samples checked against the oracle; the others only order and gaps.

| Traffic | Servers | Exact and on time | p50 / p99, ms | Core-seconds a tick, matching / all | Refused in the warm-up |
| --- | --- | --- | --- | --- | --- |
| Steady | 5 | 100% | 33 / 75 | 0.65 / 4.4 | 12M |
| Everyday | 5 | 81.5% | 745 / 954 | 7.5 / 13.3 | 74M |
| Lonely | 5 | 90.9% | 733 / 926 | 6.7 / 13.5 | 32M |
| Stale fixes | 5 | 95.9% | 729 / 762 | 8.3 / 12.3 | 1M |
| 5,000 jump at once | 5 | 96.9% | 713 / 926 | 4.6 / 8.5 | 48M |
| Wild points | 5 | 100% | 37 / 88 | 0.71 / 4.3 | none |
| Query churn | 5 | 100% | 41 / 83 | 1.1 / 5.1 | none |
| Fleet churn | 5 | 100% | 36 / 68 | 0.57 / 4.3 | none |
| Steady, mobile delay | 40 | 100% | 98 / 479 | 1.3 / 20.8 | 107M |

The last column is partly the load generator's fault. Its heap grew into memory that the virtual machine had never touched, and it
stalled for up to 25 s. We blamed the servers for three rounds of runs. `bench` now touches its heap first.

## The new design under that load

The same kind of machines, one run a row. "Shallow" is `MaxInlineLevel=6` with `InlineSmallCode=1000`, and "settled" is the flags that
[jvm-flags.md](jvm-flags.md) ends with. Rows marked * had 8 samples checked against the oracle; all had order and gaps checked. The last
code is that of `2789af8`, so no row has the changes to planning, failover and backfills from `e06e4e7` on.

| Commit, flags | Traffic | Servers | Exact and on time | p50 / p99, ms | Core-seconds, matching / all | Stale ticks in the warm-up |
| --- | --- | --- | --- | --- | --- | --- |
| `8c152d1` | Steady | 5 × 4 | 100% | 33 / 51 | 0.58 / 3.4 | 6 |
| `8c152d1` | Everyday, disturbed by heap dumps | 5 × 4 | 91.4% | 352 / 934 | 6.3 / 9.3 | 38 |
| `8c152d1` | Steady | 3 × 2 | 0.04%, and 40% of positions refused | 942 / 1,237 | 0.33 / 3.7 | 60 |
| `8c152d1` | Steady, mobile delay | 40 × 2 | 100% | 88 / 504 | 1.1 / 13.0 | 20 |
| `da57921` | Steady | 5 × 4 | 100% | 38 / 102 | 0.55 / 2.7 | 2 |
| `da57921`, shallow | Lonely | 5 × 4 | 98.75% | 371 / 905 | 6.0 / 8.7 | 33 |
| `2789af8`, shallow | Steady* | 5 × 4 | 100% | 39 / 126 | 0.82 / 3.2 | 2 |
| | Everyday* | 5 × 4 | 99.16% | 160 / 922 | 4.7 / 7.4 | 17 |
| | 5,000 jump* | 5 × 4 | 99.82% | 39 / 705 | 1.6 / 3.8 | 2 |
| | Steady* | 3 × 2 | 90.9% | 193 / 930 | 0.74 / 2.5 | 37 |
| | 120,000 queries, 12,000 jump* | 5 × 2 | 66.6% | 860 / 1,012 | 2.1 / 5.0 | 57 |
| | Everyday, mobile delay* | 40 × 2 | 99.54% | 522 / 922 | 14.0 / 24.0 | 31 |
| | Steady | 100 × 2 | 99.57% | 48 / 209 | 1.5 / 17.5 | 16 |
| `2789af8`, default inlining | Steady | 5 × 4 | 100% | 43 / 152 | 0.68 / 3.5 | 3 |
| | Everyday | 5 × 4 | 96.70% | 88 / 930 | 4.2 / 7.2 | 47 |
| | Steady | 3 × 2 | 65.4% | 725 / 1,065 | 0.66 / 3.1 | 60 |
| | Steady | 5 × 2 | 98.61% | 59 / 918 | 0.65 / 3.3 | 44 |
| | Everyday | 40 × 2 | 99.91% | 214 / 909 | 9.0 / 20.3 | 44 |
| | Ten cities | 12 × 4 | 24.7%, and 32% refused | 901 / 1,010 | 4.5 / 22.0 | 60 |
| `2789af8`, `InlineSmallCode` alone | Steady | 5 × 4 | 100% | 41 / 76 | 0.70 / 3.4 | 2 |
| `2789af8`, `GCTimeRatio` alone | Stale fixes | 5 × 4 | 100% | 48 / 139 | 1.7 | 7 |
| `2789af8`, settled | Stale fixes | 5 × 4 | 100% | 44 / 75 | 1.7 | 2 |
| | Everyday | 5 × 4 | 100% | 71 / 827 | 3.5 | 28 |
| | Steady | 5 × 2 | 99.47% | 63 / 905 | 0.72 / 3.3 | 18 |
| | Steady | 3 × 2 | 48.1% | 877 / 7,209 | 0.56 / 3.9 | 60 |

In nearly every run the stale ticks are the first of an epoch and those just after it. That is the next thing to remove.

## Old against new, in turn

Everyday traffic on five processes of one idle 32-core machine, seed 9127, 80 ticks after 60. The old commit is `5d8f058`: the servers of
`c7d8627` with `silent_ticks`, and the new load. Every position was accepted, and the 6 or 8 samples of each run equalled the oracle.

| Run | Commit | Exact and on time | p50 / p99, ms | Core-seconds, matching / all | Stale ticks in the warm-up |
| --- | --- | --- | --- | --- | --- |
| 1 | `5d8f058` | 92.76% | 717 / 774 | 14.3 / 18.8 | 60 |
| 2 | `59714c2` | 100% | 34 / 107 | 3.7 / 6.0 | 8 |
| 3 | `5d8f058` | 92.75% | 717 / 741 | 14.4 / 18.6 | 60 |
| 4 | `59714c2` | 100% | 32 / 71 | 3.9 / 6.2 | 8 |
| 5 | `5d8f058` | 92.71% | 717 / 741 | 14.4 / 18.6 | 60 |
| 6 | `59714c2` | 100% | 32 / 94 | 3.8 / 6.0 | 6 |
