# A check of names and rides under faults

**Problem.** Release 0.7.0 added names, `as_of` and the first-query rule, and changed founding and consensus. The earlier checks of the promises sent only numbers.

## What is promised

- An accepted position is in the export with its name, and survives with it. An exact result equals brute force, and has the names of its query, rider and matches.
- Two names never pass as one vehicle or query. A rider whose number another name holds is not live, and excluding such a name makes a result `incomplete`.
- A start applies only if it is newer than its id's last change, and an end wins a tie. A replacement skips no tick.
- A change or stream with no version reaches only its id's first query. `started` marks each query's first tick, and every query at a restored cluster's first.
- Empty disks found nothing. A server with an empty or old disk catches up before it counts. A lost server's streams have room elsewhere.

## How it was checked

Real servers shared five cores with clients that recorded every request, reply and event. The checker is not in this repository, and its brute force shares no code with the product.
About 600 vehicles reported in each tick. Four ids of five were names: UUIDs, `007`, 256 emoji, NUL, line ends, markup, and both normal forms of é. Some vehicles alternated between name and number.
One pair of `Clashes` raced in every tick. The other pair's first name fell silent, while its second waited for the number. Nine clients started, restated, replaced and ended rides, and those changes were delayed, reordered and sent again.

The rides' spans came from the cluster's history, and were checked against every reply, every event and the order of the times. Eleven flaws were planted in the first record, and each was found.

## Runs

The window was 8 ticks of 1 s, unless a row says otherwise. A position is audited by sending it again after its close. Each copy of a result counts.

| Faults | Servers | Seed | Commit | Positions audited | Results compared | Rides | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| One cut | 3 | 1 | 8935bda3 | 20,901 | 9,582 | 67 | Pass |
| After spans expire: each disk lost in turn, then all killed. Ticks of 500 ms. | 3 | 2 | 5827fdb3 | 233,586 | 121,939 | 282 | Pass |
| The only shard is renewed, and both numbers pass to their other names. 40 ticks of 500 ms. | 5 | 3 | e347b28b | 59,238 | 20,112 | 168 | Flagged (1) |
| A pause, cuts, kills, a lost disk, an old disk and a power cut | 5 | 4 | 207158b1 | 39,463 | 18,586 | 104 | Pass (2) |
| Faults while servers join and retire | 5 | 5 | cb02bad5 | 50,515 | 32,073 | 133 | Pass (3) |
| Up to three kills, pauses and cuts at once | 3 | 6 | 49633fe3 | 67,444 | 42,224 | 173 | Pass |
| Lost disks and restarts of all while a name expires. Manual clock. | 4 | 7 | 14351414 | 220,664 | 130,663 | 336 | Pass (4) |
| A renewal, then a power cut of all and a founder's lost disk | 5 | 8 | 29abe2ba | 33,265 | 5,981 | 118 | Pass |
| A retiring server is paused, cut off or killed, and a joiner loses its disk | 5 | 9 | 29abe2ba | 63,982 | 48,988 | 152 | Pass |
| All are killed while one lags, and one returns empty or old | 3 | 10 | 60aaf868 | 43,967 | 14,193 | 120 | Pass |
| Disks that go back by 1 to 2 s | 5 | 11 | 60aaf868 | 83,701 | 61,213 | 207 | Pass |
| As for seed 4 | 3 | 12 | 9ab38149 | 41,642 | 20,956 | 106 | Pass |

1. Two servers were cut off together, and one of them delivered two exact results 0.7 s later. Resumes at the other three got those as `incomplete`. That is [the limit of two copies](../../docs/promises.md#3-in-order). The checker excuses it only if the cut follows the tick's close, and was left so.
2. The first attempt ended without a verdict, since the checker tried to link files across disks.
3. First flagged. A `PUT` with no version got 200 and a later query's version, since by chance that query had the same body. [Stating a standing query](../first-query.md) changes nothing. The rule now allows only that, and the same record passes.
4. First flagged for `incomplete` results on the manual clock. All were of queries that excluded a name whose number the other name held. The rule now allows only those, and the same record passes.

A silent name's number passed to the other name after 226 and 227 ticks. At the renewal it passed at once, and no path or exact result mixed the two.

## Smaller trials

- **A restore** (e347b28b), after an id had passed to a new rider since the backup. A resume with no version got 428, and with the lost version 404. Redelivered changes revived no ended ride, and a clashing name stayed refused.
  The feed's six ticks before the restored cluster's first were `partial`, and had the backup's `rider_name`. `started` came only at that first tick.
- **Emptying all three disks** of that cluster left it at 503 after 15 s.
- **Room for streams** (49633fe3 and 29abe2ba). All of a killed server's 790 streams resumed in one trial. In the other, [one of 791 found no room](../bugs/results/last-stream-admitted-twice.md).

## Not checked

Floors and forgetting, which take an hour. Names through a standby, the archive, Kafka or the Java client. Tokens, five replicas, zones, wrong clocks, and any load near a limit.
No run shows that it reached the case of a replica that alone holds its own removal.
