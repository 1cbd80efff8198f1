# Where a tick's time goes on forty servers

> **Partly overturned.** Keys and joining have changed: see [planned-moves](planned-moves.md). Sharing a range was built after all: see [sharing-a-spot](sharing-a-spot.md).

## The problem

The everyday city used a third of 80 cores, yet its median was 300 to 870 ms, and on busy hosts up to 16% of results missed the stop. We expected to find
waiting: rounds of probes, each behind the slowest region.

## The roofline

These machines have a round trip of 3 ms and move 70 MB/s between a pair. A frame costs 140 µs at each end, two thirds of it in the tunnel that is their network.

| Step | Its floor | Clean, 5 × 4: floor / measured, ms | Everyday, 40 × 2 |
| --- | --- | --- | --- |
| Seal | A round trip and a sync | 7 | 7 |
| Read | 4 bytes a path, from all shards at once | 12 / 24 with the seal | 6 / 30 with the seal |
| Load | About 30 ns a path | 3 / 5 | 2 / 5 |
| Search | Its CPU over all cores, and a round trip | 16 / 22 | 75 / 250 to 400 |
| Deliver | A copy, a fetch and a write | 20 / 30 | 15 / 45 |

So the clean city is within a factor of 1.5 of this design's floor. Sending most positions to the regions before the close would save the read's bytes and the load, about 13 ms of 90.
It needs a way to name a part of a tick, and to correct a loaded point. Those were most of the cost of [drafts](drafts.md), so it was not built.

## The trace

Every step's CPU and wall time and every call's four times were logged on 40 machines, for 55 ticks of d60ec23. Cells are per core, for the median server and the slowest of a usual tick.

| | Median, ms | Slowest, ms |
| --- | ---: | ---: |
| CPU of its steps | 72 | 110 |
| Wall time of its steps | 130 | 200 to 690 |
| A call's time outside the answering region | 4 | 30 at p99 |

The guess was wrong. Regions were not waiting for each other but for their own cores: a step took 1.9 times its CPU time, and 3 to 5 times on the slowest server, which was another one in each tick.

| Suspect | Test | Finding |
| --- | --- | --- |
| The kernel keeps two woken threads on one core | Bursts of 60 ms from sleep, pinned and not | No difference |
| Matching's nice level; the compiler's and the collector's | Four groups of ten servers in one run: as it is, matching at nice 0, those two at 12, matching pinned | The stretch was 1.65 to 1.71 at the median and 2.4 to 3.2 at p98 in all four |
| Messages | 6,500 calls a tick for probes, one for each pair of regions and rank of cost | Halving them took the stretch from 1.85 to 1.67 |

What is left is other work, since saving goes on through the search, and pauses. Priorities cannot help with either.

## Probes

The city on 40 regions stepped in one process, in a tick after the 130th. Times are CPU on a shared machine, and varied by a third between runs.

| Rider | Queries | Probes | Empty | ms |
| --- | ---: | ---: | ---: | ---: |
| Lonely | 1,700 | 50,000 | 94% | 890 |
| Lonely, in its first tick | 24 | 740 | 40% | 400 |
| Flicker and shared ids | 1,230 | 17,000 | 83% | 1,530 |
| Split | 2,900 | 23,000 | 77% | 420 |
| Ordinary | 7,900 | 9,500 | 67% | 60 |

| Change | Before | After |
| --- | --- | --- |
| One batch of ordinary and one of costly probes for a region, where each rank had its own | 4,400 first calls; 6,500 in all on real machines | 2,050; 3,100 |
| The guess adds the rider's own leap, where it followed the k-th score's rise and swing. A new costly query gets its limit between ticks. | Up to 5 rounds | At most 3, and about as many second probes |

A batch of mixed ranks would be lost whole when time runs out. So a region now gives out the answers that it has 40 ms before the stop. That also replaced the replies "too late" and "ask again".

**The order of costly steps.** We replayed one tick's measured probes with a region stopped after 70% of its work, and counted the queries lost.

| Order | One region is slow | All are |
| --- | ---: | ---: |
| The query's whole cost, in steps of 16 times | 669 | 1,551 |
| The same, finely | 400 | 971 |
| Its cost in this region | 162 | 2,118 |
| **The product of the two** | 236 | 1,373 |

## An overload that fed itself

After 100,000 more queries had come and gone on 5 × 4, the cluster stayed at 90% on time for as long as the run lasted. One region took four times its usual CPU for the same queries.

A costly search is several times cheaper if it was also made in the last tick. A missed query's cost was halved, and one never searched counted as cheap, so queries took turns and every one was searched cold.
Guesses also grew by a leap in every missed tick. Mending the guesses and the halving alone did not end it. Ranking every cold search behind every warm one did.

| Build | Ordinary riders in the surge | After it |
| --- | --- | --- |
| Ranked by the product | 59% | 90% to the run's end, 15 ticks on |
| Guesses that do not grow; costs that fall by an eighth | not read | About 95%, to the end |
| Cold searches last | 87% | 97% for 6 ticks, then whole |

These are one run each, on hosts whose speed changed between them. In `OverloadTest`, with time for 1.5 times the warm work, 20 of 58 queries stayed out for good; now they are back in 5 ticks.
Ordinary riders lose mostly the surge's first two ticks, in which the queries are made and the events are late. The goal of 99% is missed.

A region that kept overrunning used to leave its costly riders at 400 ms before a handover. Regions decided that one by one, and the barrier waited for the rest, so it lost results and gained no time. It is gone.

## Probing designs that were not built


- *Leaving out regions that cannot reach the limit.* A lonely rider is 150 km away, where coordinates and landmarks err by more than the city's width. Only exact distances rule a region out, and
  it takes them in 8 µs. A floor kept from the last tick fails as soon as any vehicle leaps or starts there, which happens in every region and tick.
- *Fewer regions than servers.* A region's time is about W/R + cR, with W = 5 core-seconds and c = 1 ms for four frames. That is 165 ms at 40 regions, 141 at 70 and 150 at 100, so there is nothing to gain up to 100.
- *Five regions, each on eight servers that share its queries.* Probes would fall eightfold, but every shard would send eight times the bytes, and every handover and planting would be done eight times.

## Balance

A region now reports its matching CPU times the median stretch of its last 15 searches, so a server that leads a shard or shares its host gets less. A region that was cut short used to report nothing, so the slowest was never learnt.

The first version reported the wall time of its searches alone. On the clean city those take 20 ms and say little, and the paths moved in a tick went from 2,200 to 8,100. They are now 1,700.

With a moving hot spot on 16 regions stepped in one process, the busiest was at 1.23 times the mean over the worst 10 ticks, and 1.10 at the median, in one run. On 40 machines a single
tick's busiest is still at about 1.5.

Profiles are no longer pieced into a lasting picture of the curve. Any full round of them covers it, and before the first the roads stand in.

Without chains of neighbours the leveller is 45 lines shorter, but 40 regions had 94 ranges where they had 70, so the chains stay.

## Joining

A joiner used to rehearse its whole future region under a map that was never in force, and then took it over at once. That rehearsed no probes, and the handover of a whole share once cost 7 ticks.
It now follows the ticks with an empty region, and is taken to be four times as slow until measured. Rehearsals were last in 959febb.

A cluster with one late region also let joiners in at once and in mid-epoch. After an outage that was every region, and it made more ticks cold just as they caught up.

## Keys

A path that was silent for a whole period had its place looked up in up to 120 ticks, at every handover. On everyday traffic that was two fifths of what shards did for it. A shard now follows every
path's latest point, and a new trip overwrites its means, so an epoch's keys are five additions.

An epoch is keyed at the tick before it. Keyed at the first tick asked for, it was keyed again for each reader that was further behind. And a seal that was 150 ms late sent every reader to a follower with
no keys at all; the leader now has a second. Both were seen in a profile of ten cities, and neither was measured alone.

## Faults

The everyday city on 40 × 2, on busy hosts, in one run of 50ed948: 99.12% on time over 150 ticks. Each single fault happened to fall on a handover.

| Fault | On time in the ticks that it touched | When it took a region again |
| --- | --- | --- |
| A shard's leader loses power | 92%, 90%, 99.75%, and several at 92% to 99.9% while it restarted | 99.1% |
| The control leader is paused for 8 s | 95%, 91%, 99.99% | Hidden by the next fault |
| A shard's leader is cut off for 10 s | 95%, 90% | Hidden by the next fault |
| Five servers are cut off for 10 s, no two of them one shard's | 76%, 74%, 80%, 97%, 95% | After the run |

The goal is one stale tick. The second comes because the recovery ends after the next close, and that tick is then cold.
