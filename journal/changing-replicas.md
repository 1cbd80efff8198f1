# Changing the replicas of a running cluster

**Problem.** The count was in `config.json`. A cluster that had grown to five servers got [five replicas](five-replicas.md) only by a switch to a second cluster.

| Where the count lives | Against it |
| --- | --- |
| `config.json`, and a rolling restart | Leaders with the old file and the new would undo each other's moves, and servers refuse a peer with other settings |
| The control state alone | A shard's leader can be elected before its server has read the control log, and would drop two voters after each restart |
| **The control state, and with it the list of members** | None found. Heartbeats spread that list, disks keep it, and a server with an old one gets no majority. |

Only the last was built. `SetReplicas` is one entry, and `Moves` needed no change: it adds or drops one voter at a time.

- The entry is refused without five servers that stay. A retirement reads the count as it is applied, so the two cannot both pass.
- The command is refused if the present load would fill the heaps with five.
- Room for vehicles and streams, and the copies of results, follow the entry at once. So they are there when `replicas_in_place` turns true.
- `DiskWatch` took a majority from the wanted count. With three voters and five wanted, one short disk would have stopped a shard. It now asks for the group's own majority.
- A backup names the count, and a standby asks its owner's status. If the owner does not answer, the standby takes the founding count.

**That was wrong.** One voter at a time put two of four in a zone, and at times two of three. [Both now come or go together](safe-steps.md).

## Three against five

The city on 5 × 4 cores of an otherwise idle 32-core EPYC, with 60 ticks of warm-up and 40 measured. Three runs each, in turn:
`benchmarks/scorecard everyday --warmup 60 --ticks 40 --init=--replicas=N --`.

| | Three | Five |
| --- | --- | --- |
| Exact and on time | 100% each | 100% each |
| Positions saved | 100% each | 100%, 100%, 99.9972% |
| CPU, cores | 5.66, 5.16, 5.23 | 5.95, 5.79, 5.41 |
| Of that, not matching | 2.73, 2.38, 2.34 | 3.15, 2.86, 2.67 |
| Acknowledgement p99, ms | 158, 150, 151 | 164, 156, 155 |
| Close to receipt p99, ms | 274, 279, 268 | 315, 266, 264 |
| All disks, GB | 3.05, 3.01, 3.01 | 4.99, 5.00, 5.06 |
| Largest RSS, GB | 7.2 | 8.2 to 8.3 |

The medians of CPU differ by 11%, though the ranges overlap. The clearer cost is room, since `MemoryAccount` plans for two lost servers. These are its limits, with heaps of 9,600 MB, 50,000 queries and a shard for each server:

| Servers | Vehicles with three | With five | |
| ---: | ---: | ---: | ---: |
| 5 | 8.8M | 7.2M | −18% |
| 7 | 13.5M | 10.5M | −22% |
| 10 | 19.8M | 16.0M | −19% |
| 20 | 40.9M | 35.7M | −13% |

Five were to become the default if they cost no more than a tenth of the capacity. **So three stay the default.** An earlier trial with a fifth of the city had shown 6% more CPU, and we had not thought of the room.

## Tests

| Test | What it does | Longer run |
| --- | --- | --- |
| `ChangingReplicasTest` | The simulation, up and down: with no fault and no excuse, and among random faults | 150 seeds passed |
| `MembershipSeedsTest` | Seven servers on Ratis. The count, zones and retirements change among overlapping crashes, power cuts, cuts, and empty or rolled-back disks, while entries are committed. | 80 seeds of four or five rounds passed |
| `UnfinishedSwapTest` | Now also a joiner that is given up, and a swap that ends before the placement is known again | |
| `MembersTest` | The command, a restart, backups and a standby | |

A power cut in these keeps the page cache. `MembershipSeedsTest` was weak on the proof of disks: with a `Fence` that forbids nothing, 15 seeds of three rounds still passed, since random faults seldom leave an entry on a bare majority.
Each round now ends by rolling back a disk beside followers that lag, while the other holders are down or cannot stand. Both usual seeds then failed under each of three planted bugs:
a fence that forbids nothing, one that admits a candidate with a shorter log, and one that is given on too few answers.

With five replicas the fault test is stricter: no fault may cost a generation, and only three absent servers excuse a result that a resume lacks.
`tailwatch faults --seed 3` with the faults below broke no promise, on six cores with 5,000 vehicles. Lost servers fell silent, and stayed away for about 40 s. One run:

| Fault | Exact again after, s | Stale ticks of the worst query, the return included | Positions refused, in ticks' worth |
| --- | ---: | ---: | ---: |
| `five-replicas`, `three-replicas` | | 0 | 0 |
| `two-lost` | 1 | 2 | 1.7 |
| `two-lost-apart` | 1 | 4 | 1.0 |
| `pause-then-lost` | 1 | 0 | 0.5 |
| `power-cut-one-lost` | 10 | 11 | 3.9 |

So two losses still cost more than the one tick that was the goal. [Much of that was the test's own clients](two-losses.md), and the rest has been cut. Two earlier runs with absences of a few seconds passed too, with at most 2 stale ticks for two losses.
