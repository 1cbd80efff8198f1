# The check of 0.7.0

**Problem.** The release's code had to be held to every promise, by someone who wrote none of it. [The last check](check-of-sites-and-direct-writes.md) had left out names, Kafka, the Java client, tokens, the archive, resharding,
five replicas between sites, and a large fleet on cores of its own. A model that wrote none of the product made this one.

**No run lost an accepted position, counted a refused one, or gave a wrong result or name.** It found one new bug: [a path that is read just after a switch](../bugs/standby/path-lacks-the-last-ticks.md) lacks its newest positions.

## What is promised, and what checked it

| Promise | Source | Checked by |
| --- | --- | --- |
| An accepted position survives crashes, power cuts, and one empty or old disk. With five replicas, any two servers may go. | Brief, [saved](../../docs/promises.md#1-saved) | Positions are sent again after their close. Exports, shards' streams, paths and each event's count must equal the accepted ones. |
| A late position is refused, and a refused one never counts | The same | Positions race each close, on top of riders, so that any one changes a result |
| An `exact` or `late` result equals brute force, ties included | Brief, [exact](../../docs/promises.md#2-exact) | Each copy of a result, of both measures, with its scores, silences and lags |
| One result a tick, in order, on any server, and again for 60 ticks | Brief, [in order](../../docs/promises.md#3-in-order) | Streams that stay, hop and rewind, in every form |
| An acknowledged query is as safe as a position, and no delayed change undoes a later one | The same | Changes by version and by `as_of`, delivered again up to 12 s later. Listings and the history. |
| A late or incomplete result is marked, and the cluster returns to the present | Brief, [honest](../../docs/promises.md#4-honest) | Each event's arrival, with 0.25 s allowed. Every server must be exact again within a minute. |
| A minority refuses within 2 s and ends its streams | Brief, [majority](../../docs/promises.md#5-majority) | Every request and stream at a server that is cut off |
| Names come back with their ids | [API](../../docs/api.md#ids-and-names) | Three ids of five are names, some with NUL, line ends or 200 accents |
| A fix counts once, within `max_age_ms`, at its nearest road | [API](../../docs/api.md#fixes-as-they-come) | Fixes 0 to 8 s old, with no tick and through `LatestFixes`, against the export and a snapping of the checker's own |
| The Java client gives true outcomes and ordered results | [Client](../../docs/client.md) | It sends a share of the positions, and follows the main feed |
| A Kafka record is saved in its stated tick, or is a dead letter. Each ride's results come once and in order. | [Kafka](../../docs/kafka.md) | A real broker, and an exactly-once worker with four positions sinks: strict, with a greatest age, with a hold, and carrying |
| A token has only its rights, and a removed one has none | [Privacy](../../docs/privacy.md) | Requests with two wrong tokens and a removed one |
| The archive loses nothing at a restart, and `incident` is exact | [Incidents](../../docs/incidents.md) | It is killed every 47 s. Three cases a run meet brute force. |
| All of that holds through teams, resharding, a lost site, a switch and a restore, within their stated limits | [Operations](../../docs/operations.md) | The runs below |

Real servers ran beside clients that recorded every request, reply and event. The checker is not in this repository, and its brute force shares no code with the product.

**Planted flaws.** 54 kinds were planted in two records, among them lost positions, fixes and Kafka results, wrong scores and missing names. Each was found in at least one. Four were missed only in the record with a kill of all, and one only in the short one.
In a run of 30,000 vehicles, one position was noted as accepted and never sent, and one result was cut short. Both were found. The large runs use a quicker brute force, which gave the plain one's lines on a small record at windows of 8, 30 and 60.

## Runs

The build was bc10d5d9, which differs from the frozen 7824a65e only in the Kafka sink. Each row is one run. Each copy of a result counts.

### Large fleets

Five servers and their clients had twelve cores, a window of 60, and 20,000 intersections. Servers were paused, cut off both ways and one way, killed and stopped, and lost a disk or got an old one.

| Fleet | Ticks | Faults | Cores busy | Positions accepted | Of those, sent again | Results compared | Distinct results |
| --- | ---: | ---: | --- | ---: | ---: | ---: | ---: |
| 200,000 named vehicles, about 3,600 queries | 240 | 16 | 29% to 72% | 43,985,584 | 12,843,842 | 357,866 | 61,090 |
| 150,000 with a hot spot, about 1,800 queries | 170 | 11 | 29% to 62% | 23,459,379 | 6,335,774 | 340,529 | 72,653 |

Every tick's export equalled the accepted positions, and every event had its queries once. The brute force took 1,070 and 1,570 of the queries that stood at some time.
Two teams formed, and from the first fault on, a subscriber that reconnected got none of its 831,872 results stale. Other streams got 110 results as `incomplete` with their exact matches, for want of names.

### Small fleets

About 700 vehicles and a window of 8, with names, fixes, rides, the Java client and the archive in every run.

| Faults | Servers | Cores | Positions audited | Results compared | Flagged |
| --- | --- | ---: | ---: | ---: | --- |
| Kafka, TLS and tokens: cuts, pauses, a lost disk, a kill of all, and the broker and the worker killed | 3 | 7 | 113,989 | 55,444 | |
| The same with another seed, and the final plugin of 063bb466 | 3 | 8 | 121,207 | 67,390 | 5 |
| The same clients through a planned switch, with a server of each cluster paused at its tick | 3 and 3 | 7 | 90,930 | 65,402 | 1 |
| The same clients through a restore from two disks, one of which lagged | 3 and 3 | 7 | 69,887 | 28,686 | 2 |
| Three sites 30 ms apart, with five replicas: sites killed, paused and cut off, lost packets, lost and old disks | 6 | 7 | 129,699 | 123,562 | |
| The same with three replicas | 6 | 7 | 104,809 | 95,037 | |
| Five replicas: two servers at once, one with an empty or old disk | 5 | 5 | 145,957 | 112,323 | |
| Teams split, merge and split again, amid pauses, cuts and stops | 5 | 5 | 169,803 | 133,119 | |
| Three shards become five, with pauses, a cut and a kill at the cut. Then all are killed, and one loses its disk. | 3 to 5 | 7 | 97,963 | 72,918 | |
| Servers join and retire while others fail | 5 | 5 | 62,030 | 44,507 | |
| Two replicas are away until shards are renewed | 5 | 5 | 108,288 | 37,276 | |
| Up to three faults at once | 5 | 5 | 74,042 | 47,841 | |
| 30 ms apart: a hung disk, and power cuts that lose unsynced writes | 3 | 4 | 124,135 | 49,032 | 3 |
| The same with plain clients only, and another seed | 3 | 4 | 103,152 | 34,556 | |
| All are killed while one lags, and one returns empty or old | 3 | 4 | 64,876 | 16,300 | |
| Faults while a server stops | 4 | 4 | 137,721 | 96,111 | |
| One clock leaps while others fail | 4 | 4 | 114,215 | 107,547 | |
| Disks fill, and a server restarts on a full one | 3 | 4 | 74,736 | 50,667 | |
| One partition straight after another | 3 | 4 | 71,405 | 45,612 | 4 |
| The same, with another seed | 3 | 4 | 78,702 | 50,718 | 4 |
| The same, with a third | 3 | 4 | 73,963 | 45,457 | |
| One cut, with twice the fleet | 3 | 4 | 55,165 | 18,550 | |

A running 16a7ad5a also switched to this build, back, and again, with a server killed or paused each time. Its 36 vehicles had no gap and no stale tick from the first switch on, and 51,694 results were right. 453 computed ones were `incomplete` on a resume at the other cluster.

1. Two paths lacked a position, which is [the new bug](../bugs/standby/path-lacks-the-last-ticks.md). The new cluster also called three ticks from before its copies gone, as the manual allows.
2. 54 results could not be judged, since they differ by a position whose answer went with the old cluster.
3. After a power cut of all, streams waited over 3 s for the past seven times, among them 5.4 and 6.0 s, and one query was stale for 95 ticks in a row. The cores were full, and the cold servers stood still for up to a second.
   That is [the known backlog](../bugs/results/backlog-held-up-on-a-cold-server.md), at a greater length. With plain clients the longest stale spell was 24 ticks. No older build was run beside it.
4. A server that was cut from another gave resumes a few computed results as `incomplete`, with their exact matches. Each had a named rider or named exclusions, and the manual allows that if names cannot be had.
   The checker excuses it only in the forms that carry names, and was left so. These streams were in older forms, which carry none.
5. After the kill of all, a query change waited 18 s for its 503, where the checker allows 15. Its server stood still for up to 1.5 s at a time, on cores that it shared with Kafka and the clients. The cause was not traced further.
   In the two Kafka runs that kill cost 35 and 42 stale ticks in a row.

Resumes also lost computed results after two servers went within seconds, which is [the limit of two copies](../../docs/promises.md#3-in-order).

### After the path's fix

The fix's author ran the switch again with the same checker, on a new seed. All 407 paths were whole, 96,101 positions were audited, and 70,944 results were right.
The run failed for one other event, [a resumed result that was `incomplete`](../bugs/standby/old-result-incomplete-after-a-switch.md). No other run was repeated after that fix, which changes only the path's route.

### Rehearsals

These ran on four starved cores, before the last changes. None lost a position or gave a wrong result.

| Run | Commit | What was flagged |
| --- | --- | --- |
| Three sites, five replicas | d8e8f431 | A restarted server was unready or drained as slow for 94 s |
| Kafka | d8e8f431 | After a kill of all, three query changes took 15 to 19 s. The checker misread rides' ends. |
| Restore | 6a2dd0f5 | The checker misread rides' ends, lacked the sink's new hold, stopped exporting, and resumed without versions |
| Switch | 6a2dd0f5 | The checker started the standby too late to found it. One `exact` event was read 0.39 s after its deadline. |
| Switch, without Kafka | 6a2dd0f5 | The checker took two fixes of one millisecond for one |
| Resharding | 6a2dd0f5 | After a kill of all, four query changes took 16 to 20 s. `incident` refused ticks in which the archive was away too, as documented. |
| 30,000 vehicles, and one cut | d8e8f431, 0211a741 | Only what was planted |

Three more never began their load, through the checker's own faults.

## Changed tests

No fault test's limits, load or seed were loosened, from 16a7ad5a in the first five rows, or from d8e8f431 in any.

| Test | Second reading |
| --- | --- |
| `HotspotTallyTest` | The same assertions, one more, and four new tests. The rider is no longer a member, and the spot reaches 40 m from its node, not 400. |
| `SlownessTest` | Its distances and its suspend moved to `ZoneDistancesTest`, with the same distances. No unit test now joins the two halves. |
| `TrailSearchTest` | The passing test is stricter. The one that is expected to fail could never have passed, and [was replaced](../bugs/results/long-search-never-finishes.md). |
| `SteppedGateway`, `Caller` | No assertion or count was lost |
| `PlainSender`, `Resumes` | They are loads, and are easier in one way each. The first connects before its load begins. The second resumes, and so may take the room that is kept for resumes. |
| `LateCopyTest` | One expected failure now passes. The other became its opposite, since [the same history must be refused](../bugs/queries/late-copy-turns-away-the-next-change.md). |
| `HeapGrowthTest` | The same bound, but it may wait 120 s, not 30 |
| `PositionsIntakeTest` | The same assertions with the hold turned off, and new tests for the default and for carrying |
| `RaceTest`, `HttpClusterTest`, `SteeredCluster`, `SteppedNetwork` | Moved, or given more to report. No assertion was lost. |

## Not checked

The manual clock, damaged files, a suspend, floors and forgetting, names that share a number, phones' tokens, a second resharding, `set-replicas`, a switch to another map, and any load near a limit.
Kafka had one broker and one worker, and the sites had a small fleet. The large fleets were not resharded, and their teams did not merge.
The record does not show that the engine founded a hotspot, or which positions the Java client hedged.
