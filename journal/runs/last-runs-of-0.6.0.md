# What the last runs of 0.6.0 showed

They ran side by side on one busy virtual machine of 32 cores.

| Run | Commit | Outcome |
| --- | --- | --- |
| An independent check by a model that wrote none of the product: over 100,000 vehicles with a window of 60, renewals, trail queries, restores, switches, an upgrade from a running 0.5.0, and Kafka | 1c505ca9 | Nothing was lost, and about 284,000 results equalled brute force. Its cores were saturated, so it says little of timeliness. It found [one small bug](../bugs/results/opening-id-after-a-rebooking.md). |
| 5,000 new seeds | 2204a65b | [One fails](../bugs/replication/restarted-server-says-ready.md) |
| `faults --faults all`, on eight cores | 2204a65b | Failed with `HELD_UP` alone, 357 times. The first lines are of a resume just after `long-outage`, 12 s late. It was not traced, and may be [the cold servers' backlog](../bugs/results/backlog-held-up-on-a-cold-server.md). |
| The three zone faults, on eight cores | 2204a65b | Passed |
| The same on four cores | 2204a65b, and e4a273fd beside it | Both failed with `HELD_UP` and `TOO_COSTLY`, and needed about 50 s to become well before any fault |
| `all`, the zone faults, and `majority-down,long-outage` with seed 31, on four cores | 1c505ca9 | All failed. The first two never became well, and so injected no fault. The third could not read the status after its outage. Servers stood still for up to a second again and again. |

The starved run of `all` also reported `WRONG_QUERIES`. In the ten lines shown, a `DELETE` of a reused id had timed out and the query's results ended just then. The checker did not allow for an end that is never settled, [and now does](../names-in-the-log.md#two-faults-that-were-the-harnesses).
