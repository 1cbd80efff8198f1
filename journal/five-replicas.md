# Five replicas

**Problem.** However large the cluster, two lost servers that share a shard stop it. It is renewed after 30 s, and results are exact two windows later. A power cut that one server does not survive costs the same.

| Option | Against it |
| --- | --- |
| Recover from the survivor | The two lost servers may alone hold acknowledged positions |
| Trust a disk that restarts | It may have been rolled back: see [the pause and the death](bugs/replication/pause-then-death-stops-a-majority.md) |
| **Five replicas, if `init` is told to** | Two thirds more disk, and five servers at least |

Five servers on three cores, with 5,000 vehicles, 50 queries and a window of 20. Two were killed together, early in 60 measured ticks. One run each:

| Replicas | Exact and on time | Stale ticks | Positions refused |
| --- | ---: | ---: | ---: |
| 3 | 13% | 52, until the run ended | 10% |
| 5 | 100% | 0 | none |

A killed process is noticed at once, so machines that fall silent will cost more. [What five cost](changing-replicas.md#three-against-five) keeps three the default.

**What assumed three.** `Fence` and the rule for a dead voter's seat were general already.

- `Placement` gave each zone an even share of a shard's replicas. A zone of one server cannot take two of five, so the share is now the least that fits.
- A new generation needs four voters, so that a majority is three disks. Admission plans for two lost servers, and for two replicas in a small zone.
- `retire-server` keeps five servers. The entry names that number. At first it was checked before the entry was proposed, so two retirements at once through different servers could both pass, and leave four.
- `config.json` has format 3 only with five, so release 0.6.0 refuses such a folder and still reads any other.

**Results** had two copies. Now their finder sends each part to two servers at once, and lets no gateway have it before both have answered.

| Who makes a lost copy again | Against it |
| --- | --- |
| Every holder that knows of fewer than two others | A receiver knows only of its sender, so each part would spread at once to most servers |
| The sender tells the receivers of each other | One more message for each part |
| **The sender, and a receiver only once its sender is gone** | Two receivers may then both copy, and make four or five |

At first a receiver served its copy without knowing whether the other had arrived. So if the finder died between its two sends, and then the receiver, a delivered result resumed as `incomplete`.

| Cure | Against it |
| --- | --- |
| The first receiver passes the part on, and answers after the second | Two hops before every result |
| A receiver makes a copy of whatever it is asked for | After a crash, a resume of 60 ticks would wait for up to 85 MB of copies, and a request is held for only 140 ms |
| **The finder tells both receivers once both have answered. One that is asked before that makes a copy first.** | Two small messages for each part, which nothing waits for |

Only the last was built.

**Not covered.** Still only one disk may be rolled back.

**Tests.** `FiveReplicasTest` on Ratis and in the simulation, `SeedsTest.fiveReplicasBreakNoPromise`, `ThirdCopyTest`, and cases in `PlacementTest`, `MemoryAccountTest` and `PeersTest`.
