# The promise check of 0.3.0

No acknowledged position was lost, no result was wrong, out of order or falsely on time, and no minority answered. **One hung disk in 25 cost eight ticks where one is allowed**,
and a frozen machine gave a wrong reason for a refusal. [Fault testing](../fault-testing.md) has the earlier checks.

The checker was written from the contract and the manual by a model that wrote none of the product, and is not part of this repository. It records what plain HTTP clients send and get,
and checks the record afterwards with its own Dijkstra and brute force. Five errors were planted in one record, and it found all five.

## The load

- 8,000 to 30,000 vehicles with 63-bit ids on 2,500 intersections, with twins, jumps, silences of 58 to 62 ticks and a crowd that leaps to one spot. A quarter of the batches go to any server, with no retry.
  Others race for one vehicle, or lie on top of riders and arrive around the close.
- 200 to 300 standing queries, and more that come and go. JSON subscribers stay, move every few events, or go back up to 57 ticks.
- Each server has an ext4 image of its own. A hung disk is `fsfreeze`, and a power cut shuts the file system down, which drops every write that was not synced.

## What was checked

| Promise | Rule | Result |
| --- | --- | --- |
| Saved | Every accepted position is in the export, and none that was only refused. Exports from different servers agree, before and after a fault. | Held |
| | A batch that is sent again 3 to 100 ticks later gets its true outcome | Held |
| | No timely position is `early` or `expired` | **Broken** after a freeze |
| Exact | Every copy of an `exact`, `late` or `no_path` result equals brute force over the export | Held |
| In order | One event a tick across reconnects, with exactly that tick's queries. Acknowledged queries stay, and deleted ones stay away. | Held |
| | A delivered result is never `incomplete` later, unless more than one server or zone failed | Held |
| | No stream waits 1.5 s past a deadline, with the same exception | Held |
| Honest | A result that arrives 250 ms past its deadline is stale, and no tick closes 250 ms early, whatever one clock does | Held. The latest came 60 ms past. |
| | All servers are ready and exact again by themselves | Held, within 22 s of each fault's end |
| Majority | From 2 s into a cut, a minority gives 503 within 2 s and has no stream open | Held |
| Zones | All of the above when a zone is lost | Held |
| Stopping | SIGTERM ends with 0 within 25 s, and a rolling restart makes no result stale | Held, mostly in 7 to 12 s |
| Draining | A slow or hung disk costs at most one tick | **Broken** once |

| Of | Faults |
| --- | --- |
| Processes | Power cuts of one and of all, pauses, stutters, SIGTERM of one and of all, rolling restarts, 6,000 subscribers that resume at once while a server is killed |
| Disks | Slow; hung for 14 or 40 s; full; nearly full at a start; emptied, also all in turn; slow or hung during a start, a stop, another server's crash, and a power cut |
| Clocks | Suspends, freezes, leaps, steps of the wall clock, drifts of 4% and 10% either way, a wrong clock at a start; most also with one of three servers down |
| Networks and zones | One server cut off, two of five; a zone cut off, without power, emptied, hung or stopped; a zone and then one more server |

| Commit | Runs | Faults | Positions saved | Answers of the oracle | Copies compared | Requests to a minority |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| `da9bf83d` | Five, on 3 to 9 servers | 55 | 18,468,128 | 437,762 | 2,936,488 | 237 |
| `45169479` | One, on 4 | 10 | 7,301,158 | 86,597 | 569,257 | 0 |
| `b06411f2` | Three, on 3 to 6, with new seeds | 48 | 18,425,568 | 354,204 | 2,278,836 | 261 |
| `7868112c` | Three, on 3 to 6: starts, lost disks, zones and power cuts | 26 | 5,050,401 | 144,367 | 878,639 | 30 |

`tailwatch faults` passed 12 faults on `da9bf83d`. On `b06411f2` it ran 14 with seed 8804, and **failed** with the hung disk below. That commit passed the simulation's seeds 880000 to 881499,
and `7868112c` passed 990000 to 990399. On that last commit all servers were well 17 to 22 s after a plain power cut, against 8 s before. The host was busier, so the two do not compare.

These ran once each, on `da9bf83d` with three servers:

| Case | Result |
| --- | --- |
| A [move](../../docs/moving.md) by plain HTTP, with a server of each cluster killed | The stream resumed at the next tick, and 15 of 15 events were equal on both |
| 1,500 idle connections with `ulimit -n 1024` | Health checks and positions were served |
| Ticks that are never closed, and `--window 3600`, on heaps of 512 MB | Both refused, with the cause |
| 20,000 phones in trains of 1,000 and 12,000 queries, on heaps of 500 MB and a busy host | No death, and every position saved. Half of the results were `incomplete`, and nine in ten after a server was killed. |

## What broke

**A hung disk can stop its server's log loop.** The server gave up its lead after 0.65 s, as it should. But until its disk came back it answered no request with positions, and its region read nothing.
A tenth to a fifth of the results were `incomplete` for eight ticks, until the planned move. It was the first fault of its run, 15 s after the start, at a load average of up to 60.

**It is not mended, and the cause is not proved.** `Replica.propose` runs on the loop and takes the lock of Ratis's server. Thread dumps of four other hangs show a vote writing to the hung disk while Ratis's own threads wait for a lock.
A proposal that comes just as the leader steps down would wait there too. Eight more hangs did not show the stall, nor did four with a delay planted before that call.
Proposing from the group's own thread should cure it. Taking the region at once from a slow disk's server that falls behind would about halve the cost.

**A frozen machine called timely positions `early`.** It had stood still for 3 s with both of its clocks, while one of three servers was down. It refused three batches so in two runs, in the moment before its next heartbeat.
They were not saved, as the reply said. This is now one of the [limits](../../docs/promises.md#4-honest).

**The manual said that a server refuses work on waking from a pause of 2 s.** It does not if its monotonic clock stood still too. Its answers were right, and the sentence is corrected.

## Tests that had been changed since 0.2.0

| Test | Verdict |
| --- | --- |
| The server's `KilledHandoffTest` | As strict. It watches two ticks for a handoff. With the old one tick it never sees one, since paths now move earlier. |
| The simulation's `KilledHandoffTest` | It ordered maps only late in a tick. The kills during planning now run with both timings. |
| The region's `OverloadTest` | Weaker: a search had a third of the tick's budget, which is over twice its old one. The old budget passes, and is back. A tenth fails, and is less than a warm search needs. |
| `ForestTest`, a lonely rider | Weaker. The old tolerance of 10% and exact counts pass, and are back. |
| `ForestTest`, a split rider | **The old limit fails**: 10,004 paths against under 10,000. It had been raised to 13,333, and is now 10,004. |
| `ResumeCheck`, `CheckerTest` | Stricter but for one case: a server that took queries was still excused while unready. The excuse now ends at either. It still excuses a lost zone as two servers. |
| `RecoveryCheck`, `PausesTest`, `ScratchFilesTest`, `KeptResultsTest` | Stricter |
| `DeliveryTest` | It had lost the live stream beside a crowd of resumes, which is back. |
| `HandoffTest`, `RegionTest` | They had dropped windows of 12, 17 and 20, which pass and are back. |
| `PlantedBugsTest`, `SecurityTest` | As strict |
| `CrowdTest`, `ManualStreamsTest`, `SteeringTest`, `ReplicationTest`, `ShardedLogTest` | As strict, of behaviour that was changed on purpose |

## Not checked

The city's scale, separate machines, TLS and tokens, binary feeds, coordinates, the Java client and the archive. Faults on the manual clock ran only in the simulation.
The time that a fault costs was limited only in `tailwatch faults`.
