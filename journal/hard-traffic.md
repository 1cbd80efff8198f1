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
