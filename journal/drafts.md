# Matching a tick before it closes

> **Overturned.** Drafts were deleted, as the last section says.

## The problem

On 40 servers of 2 cores the city's p99 was 160 ms against a goal of 100, and its *median* was 91. A server's matching took
only 12 ms of that. The rest was a chain of steps, each of which waited for the slowest of 40 machines: seal, read paths
(34 ms), search, probe, merge (86 ms), deliver. Ten cities missed their goal for the same reason, with longer steps.

Meanwhile the servers were idle for most of the close delay. A tick closes 500 ms after it ends, and nearly all its
positions are saved in the first 80.

## Options

| Option | Verdict |
| --- | --- |
| Tune the chain | The p99 of 300 ticks is about the third worst tick. With pauses of 10 to 40 ms somewhere in most ticks, the median would have to be near 40 ms. No step had that much to give. |
| Forward positions to regions early, and search after the seal | Saves the read only, about a third of the chain. |
| Search early, and throw it away if anything more arrives | Simplest, and perfect on a load generator. But real fleets always have a few slow vehicles, so it would usually cost double and gain nothing. |
| **Search a draft, then amend it** | Built. The work after the seal is in proportion to what the stragglers can change. |
| Also send draft results to the gateways, and only a confirmation after the seal | Would save perhaps 10 ms, only in ticks with no straggler anywhere. Not built. |

## How a draft is named

Any replica must be able to say what a draft lacks, because its leader may die in between, and that window is a quarter of all
time. I considered a marker entry in the log (a new stored format and one more commit), and having the region list its
silent paths (large with sparse reports, and a second way to encode a roster). Instead each replica keeps the order in which
the last few ticks' positions were stored. That order is the log's, so a *count* names a draft everywhere.

Counts also tell whether two regions may exchange probes. No shard's count can exceed its sealed count, so if the sum over
shards equals the sealed sum, every count does. The sum is exact where a hash would be probable, and it only rises, which
orders the stages. Two drafts with equal sums but different counts can be merged wrongly, but both are then short of the
sealed sum, and results that used another region are never kept from such a draft.

A straggler could have been sent as a departure and an arrival, which needs nothing new in the engine. But a freed slot is not
reused for two epochs, so 3% of stragglers would have added 60% to the paths' memory, and every pair would lose its sums.
The engine corrects the one term instead.

## When to draft

Halfway through the close delay, and only if the shard has 96% of the last tick's count. A client that sends a whole tick after
it ends therefore gets the plain path and no wasted search. Both numbers come from reasoning: at 4% a third or more of
the queries have a straggler among their pairs.

## Runs

The city in rush hour, with TLS. Stragglers are batches sent 150 ms before the close, so after the draft. Other changes went in
between rows; [detours.md](detours.md) has the one that removed the long tail.

| Servers | Version | Stragglers | p50 ms | p99 ms | Matching CPU ms a tick |
| --- | --- | --- | --- | --- | --- |
| 40 × 2 | No drafts | | 91 | 160 | 830 |
| 40 × 2 | Drafts | none | 29 | 696 | 746 |
| 40 × 2 | With detours | none | 27 | 99 | 686 |
| 40 × 2 | With fewer pauses, in the servers and in `bench` | none | 23 | 36 | 691 |
| 5 × 4 | No drafts | | 69 | 156 to 186 | 560 to 590 |
| 5 × 4 | Drafts, and a cheaper engine | none | 20 | 50 | 489 |
| 5 × 4 | `48c4e29`, two runs | none | 16, 17 | 46, 49 | 414, 418 |
| 5 × 4 | `48c4e29` | 1% | 31 | 61 | 534 |

So stragglers cost about 15 ms and a quarter more matching, and the result is still over twice as quick as without drafts. One run on 40 × 2
with 1% had a median of 48 ms; its tail was spoilt by [the load generator](runs/scaling.md#the-load-generator).

Where drafts lose: each tick has a second round of messages between shards and regions, and a recovery map that comes while a draft is
held waits up to 250 ms for the seal.

## Wrong guesses

- I expected the first run with drafts to meet the goal. Its median fell to a third, and its p99 was the worst yet measured.
- A probe that was cut short by an amendment used to be answered "too costly", which would have moved its query to the slow
  lane. It is now answered "too late".

## Deleted

Real phones are late. With a median delay of 200 ms a shard has 96% of a tick only about 100 ms before the close, and nearly every draft has stragglers. Probes and costly
riders, which are most of the work on hard traffic, were then searched twice.

The everyday city with flicker and mobile delay, on 5 servers pinned to 4 cores each of one quiet EPYC, with TLS. Three runs each, in turn, of 40 ticks after 40.

| | On time | p50, ms | Matching, core-s | Process, core-s |
| --- | --- | --- | --- | --- |
| Drafts, `60f3b62` | 96.6%, 97.6%, 98.3% | 459, 467, 514 | 7.4 to 7.7 | 11.1 to 11.5 |
| None, `e3eed8e` | 99.1%, 98.9%, 99.3% | 514, 508, 573 | 6.6 to 6.9 | 10.1 to 10.4 |

So they bought about 50 ms of the median, and cost a tenth more CPU and twice the stale results. They touched 38 files, and the engine's hardest proof was that an answer
still stood after an amendment. Commit 55da99f, tagged `with-drafts-and-backfills`, has them. What is lost is the p50 of 20 ms on traffic that has no delay at all.
