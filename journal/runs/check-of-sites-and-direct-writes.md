# A check of sites, direct writes and events in pieces

**Problem.** Pipelined appends, reads from followers, a longer deadline, direct writes, events in pieces and shared searches had been tried only by their authors. Half of the older bugs' cases had not run on 0.7.0.
A model that wrote none of the product checked both.

## What is promised

- The [five promises](../../docs/promises.md) hold between distant sites, with a longer deadline, with five replicas, and while teams form and merge.
- An accepted position survives a power cut of all, a full disk, and one empty or old disk.
- An event's pieces hold each standing query once, also after a stream breaks. Queries that share a search each equal brute force.
- This build follows the released 16a7ad5a as its standby, and takes over with no gap.

## Runs under faults

Real servers shared four cores with clients that recorded every request, reply and event. The checker is not in this repository, and its brute force shares no code with the product.
Of 40 flaws that were planted in a record it found 39. The other emptied a listing, and was not traced. A position is audited by sending it again after its close. Each copy of a result counts.

Each row is one run, of about 700 vehicles and a window of 8 unless it says otherwise. The builds had that commit and the work in progress. **No run lost an accepted position, counted a refused one or gave a wrong result.**

| Faults | Servers | Commit | Positions audited | Results compared |
| --- | --- | --- | ---: | ---: |
| 30 ms apart, deadline of 1.5 s: followers cut from their leaders around a close, and old or empty disks | 5 | 6d59b3ac | 126,109 | 79,696 |
| 12,000 vehicles, window of 12, events in pieces: pauses, cuts, kills, an empty and an old disk | 4 | 1c7997cc | 475,800 | 135,656 |
| 30 ms apart: lost packets, reset connections, hung disks, and power cuts that lose unsynced writes | 3 | 5668efb3 | 112,627 | 41,022 |
| Teams form and are squeezed until they merge, twice, amid pauses, cuts and stops | 5 | 5668efb3 | 416,610 | 185,850 |
| Five replicas: two servers at once, one with an empty or old disk | 5 | 5668efb3 | 118,490 | 91,442 |
| One clock leaps while others fail | 4 | 9a48db1c | 87,078 | 73,114 |
| Faults while a server stops | 4 | 9a48db1c | 88,759 | 92,168 |
| Disks fill, and a server restarts on a full one | 3 | 1d9c6d4f | 81,556 | 53,751 |
| 100,000 vehicles, window of 60, 2,570 queries: pauses, cuts, kills, an empty and an old disk | 3 | 1d9c6d4f | 4,307,063 | 3,882 |
| 120,000 vehicles with a hot spot, and the same faults | 4 | 1d9c6d4f | 7,318,874 | None |

- In the two large runs every tick's export equalled the accepted positions, and every event had its queries once. The brute force had time for only 70 queries in six ticks of the first, and for nothing of the second.
- The 100,000 kept the cores 38% to 89% busy after the start, and 0.8% of their results were stale from the first fault on.
- **The hot spot's run was starved,** at 70% to 100%. From its first fault on 38% of its results were stale, and about a quarter still were when it ended, 66 ticks after the last restart. That was not traced, and no older build was run beside it.
- After the power cuts, resumes got 545 events as `incomplete`, which is [the limit of two copies](../../docs/promises.md#3-in-order).
- Two more runs ended without a verdict through the checker's own faults, and were repeated with new seeds.

## Smaller trials

- **A standby of 16a7ad5a** (9a48db1c). Three switches, each with a server killed or paused, gave 53,711 right results and no gap. One tick had `incomplete` results, at the pause. 227 results were `incomplete` on a resume at the other cluster.
- **Replays** (5668efb3) of a hot spot, parked ties and flicker, with leaping phones and ten queries to a rider that differed in k, exclusions and span. All 63,917 results equalled brute force.
- **60 new seeds** of the simulation passed (1d9c6d4f).
- **Late copies of a change** [can still turn away the next](../bugs/queries/late-copy-turns-away-the-next-change.md).

## The older bugs' cases

These are the scripts that showed bugs in 0.3.0, and twelve of those for 0.5.0, run on d54a8ef5.

| Verdict | Cases | Which, and why |
| --- | ---: | --- |
| Holds | 61 | One, of a read-only disk, first failed with four clusters on four cores: its replicas had not moved in 45 s |
| Holds with changed steps | 11 | Four show that `--force` exits with 2 and leaves one owner. The rest used a deleted command or constructor, grew a cluster of one, sent ids that are now names or need a version, or had a race of their own. |
| No longer applies | 3 | Two grow a cluster of one, which is refused; both hold with three founders. One restores copied folders, for which the cluster now waits and names `backup --data`. |
| Fails | 1 | [A pause and then a death](../bugs/replication/pause-then-death-stops-a-majority.md) stop two servers of three |
| No verdict | 1 | It strikes between the addition and the dropping of a replica, and saw no such drop |
| Holds on baaf30ef | 1 | It needs forty servers, and was run later by the authors |

## Changed tests

No fault test's limits, load or seed were loosened. `KilledHandoffTest` keeps its assertions and its ten tries, though a second team can now cover for its victim. These unit tests ask less than they did:

| Test | Change |
| --- | --- |
| `TeamRuleTest` | A quick merge needs overloaded regions at twice the load, and a slow one may take three ticks more. A wait must outlast four missed ticks, not six. |
| `HedgesTest` | At least two copies, not five, under a quarter of the budget |
| `PivotClustersTest` | A quarter of the late paths must be adopted, not half |
| `LatestFixesTest` | Times rise by tick, not by arrival |

## Not checked

Names, Kafka, the Java client, tokens, the archive, resharding, five replicas between sites, and a large fleet on cores of its own.
The record does not show which appends were pipelined, or which reads a follower served.
