# A check of teams and resharding under faults

**Problem.** Teams, resharding, quick elections, hedged positions, `set-replicas` and `max_age_ms` are new, and had been tried only by their authors. A model that wrote none of the product checked them.

## What is promised

- The [five promises](../../docs/promises.md) hold while teams form and merge, the log is resharded, and the count of replicas changes. No live rider is `no_path`.
- Across a cut, every accepted position counts once and keeps its name. Repeats, exports, shards' streams and the archive give what they gave before.
- A position that was `late` never counts, also if the client had sent it to two servers. With five replicas, any two servers may be lost.
- A fix counts only within its batch's `max_age_ms`. A batch without a tick is for the running one.
- `watch` changes only its own queries. Within one time and partition the higher offset is the newer.
- This build follows the released 16a7ad5a as its standby, and takes over with no gap.

## How it was checked

Real servers had about a core each, beside clients that recorded every request, reply and event. The checker is not in this repository, and its brute force shares no code with the product.
About 700 vehicles reported in each tick, some by name, and 27 queries of both measures stood while others came and went. The window was 8 ticks of 500 ms, and the log began with three shards.
Some batches had `max_age_ms`, half of those without a tick, and each of them had one fix that was too old. The Java client sent five positions around each close.
An archive ran throughout, and `incident` gave two queries' results again from it. A position is audited by sending it again after its close. Each copy of a result counts.

## Runs

No run lost an accepted position, counted a refused one, or gave a wrong result or name.

| Faults | Servers | Commit | Positions audited | Results compared | Flagged |
| --- | --- | --- | ---: | ---: | --- |
| Four faults while teams form, on starved cores | 5 | 98620e99 | 187,096 | 58,081 | 1 |
| 18 while teams form, among them whole teams | 5 | 98620e99 | 191,978 | 114,237 | |
| 24, with up to three teams and riders that leap | 6 | 9d1d32ff | 164,970 | 142,375 | |
| 16, with up to three teams and five replicas | 7 | 9d1d32ff | 179,797 | 108,919 | 2 |
| A kill and a pause at the cut | 3 to 5 | 98620e99 | 254,414 | 85,640 | 1, 3, 4, 5 |
| All killed as the cut is named, and again before the copy is whole | 3 to 5 | aebec509 | 221,805 | 73,750 | |
| Growth alone, since the resharding began too late | 3 to 5 | aebec509 | 202,998 | 90,247 | 6 |
| Short pauses and one-way cuts across the cut | 3 to 5 | aebec509 | 254,519 | 101,001 | 2, 3 |
| Two replicas of an old shard cut off for 22 s from the cut | 3 to 5 | 9d1d32ff | 234,421 | 102,801 | 3 |
| All killed at the cut with one disk lost, and again 270 ticks later | 5 to 7 | 9d1d32ff | 336,576 | 162,810 | 3 |
| All killed during the copy, and again at the cut | 3 to 5 | 6b6b1092 | 199,921 | 74,046 | 3 |
| The same, after the fix of note 3 | 3 to 5 | eb5910f8 | 288,518 | 101,753 | |
| 59 pauses and cuts of leaders, of 80 to 900 ms, around a close | 5 | 98620e99 | 122,879 | 67,072 | |
| 59 of them, with ticks of 1 s | 3 | 9d1d32ff | 70,459 | 43,471 | |
| 42 of them, with ticks of 1 s | 5 | 6b6b1092 | 51,176 | 41,857 | |
| From three replicas to five, three and five under faults. At five, two servers lose their disks. | 5 | 98620e99 | 160,013 | 85,551 | |

Every run that reached its cut went on with a kill, and then a restart of all in which one disk was lost.

1. The checker's sender of `max_age_ms` batches failed, so these two runs had none.
2. One `exact` event reached its reader 0.25 or 0.30 s after its deadline, where the checker allows 0.25 s. The record cannot say whether the server or the reader waited for a core.
3. An export of ticks before the cut got a 503 that said where to go on, though most often the old shard was only restarting. The ticks could be read later. Since 1ad34ba6 an export waits 30 s for such a shard, and in the last run one waited 5.7 s and got its tick.
4. A resume at a server that had just started, while another was paused, gave some results as `incomplete` with their exact matches. All of those had named vehicles, which the manual allows. The rule now excuses only that.
   The checker also took the new shards' first generation for a renewal, and was corrected.
5. One stream paused for 3.7 s just after the start, while two clusters shared four cores.
6. A server was taken for down twice, for 0.3 s each time. Each began the minute's wait again, so resharding started 130 s after the growth. A cluster that has such a stall every minute never reshards.

After a restart of all, results were stale for 13 to 97 s, while cold servers stood still for want of cores.
That does not seem new: five servers on four cores took 27 s at 6b6b1092 and 26 s at 076dba3c, in one run each.

## Smaller trials

- **A standby of 16a7ad5a** (aebec509). The clusters switched to the new build, back, and again with a server killed at the switch. No tick was stale from the first switch on, and 33,130 results were right.
- **`watch`** (aebec509 and 9d1d32ff), with TLS. Each of 34 requests was allowed or refused as the manual says.
- **Partitions and offsets** (9d1d32ff). 200 sets of tied changes were sent in every order, with restarts of all and a lost disk between the steps, and then all again. In 18 sets [the order of arrival decided](../bugs/queries/tie-of-two-partitions-goes-by-arrival.md).
- **A hot spot.** `bench --scenario wrong-place` with 150,000 vehicles (aebec509) had no fault in 2,500 samples, of which 85 were of riders in the spot.
  Then 120,000 vehicles were replayed (6b6b1092), with queries for 250 of the 1,393 in the spot. `check` found no fault in 1,500 of their results. The independent brute force was too slow for that fleet.

## Not checked

Power cuts that lose unsynced writes, hung or full disks, wrong clocks, zones, the manual clock, Kafka, `LatestFixes`, a second resharding, a standby of a cluster that reshards, and any load near a limit.
No flaws were planted to prove that the new rules for names, fixes and the archive can fail. The record does not show which positions the client hedged, or that the engine founded a hotspot.
The checker excuses results that are lost when two servers go within 3 s, which most faults of whole teams did.
