# Saving in rounds

> **Partly overturned.** Rounds are now fixed, and relays are gone: see [saving-through-faults](saving-through-faults.md).

## The problem

Every request has positions for every shard. The first release batched them with six mechanisms (a coalescer, slots, relays, a roll
call, a crowded flag and a last call), three queue budgets and rations by cores, on four threads. None could be stepped in a test. To keep
acknowledgements under 50 ms a shard made 30 entries a second on 5 servers and 81 on 40, and an entry costs about a millisecond of
thread wake-ups and syncs whatever it holds. No rider sees an acknowledgement, so that goal went.

## Candidates

Counted for the city, 1,000 requests a second, on 40 servers. An entry is three syncs and two more calls.

| Design | Calls a second, all servers | Entries a second | |
| --- | --- | --- | --- |
| 15 ms slots, three relays, 40 shards | 6,300 | 3,240 | The first release, measured |
| One batch in flight for each leader | up to 39,000 | one a commit time | Not built. A gateway gets a request in 40 ms and is answered in 10, so nothing merges. |
| 100 ms rounds, gateways straight to 40 leaders | 14,300 | 440 | Built, and used by a gateway that fills its messages |
| 100 ms rounds, one relay, 40 shards | 1,360 | 440 | Built, and used under a light load |
| **100 ms rounds, four relays, 13 shards** | 1,500 | 150 to 250 | Built |
| Quorum writes without a leader, only the seal in Raft | as many as with a leader and its appends | 13 seals | Not built. It syncs as often, and "the first position stored wins" needs one order before the reply. |

`benchmarks.log.LogBenchmark --tls`: all servers in one JVM on a shared 32-core VM, 63-bit ids in random order, 10 s after 12 of warm-up, one
run a row. Heartbeats and applying entries are included. Entries still held whole ids.

| Servers, shards | Design | Load average | Cores | Entries a shard | Ack p50 / p99 ms |
| --- | --- | --- | --- | --- | --- |
| 5, 12 | Slots | 21 | 2.02 | 29.7 | 26 / 44 |
| 5, 12 | **Rounds, straight to the leaders** | 25 | 1.59 | 13.7 | 61 / 111 |
| 5, 12 | Rounds, one relay | 28 | 1.72 | 11.1 | 65 / 120 |
| 5, 5 | Rounds, straight to the leaders | 22 | 1.70 | 12.9 | 64 / 115 |
| 40, 40, `--mobile-delay` | Slots | 19 | 8.28 | 81.1 | 28 / 132 |
| The same | Rounds, one relay | 43 | 4.28, and 5.54 under the profiler | 17.5 | 71 / 160 |
| 40, 13, `--mobile-delay` | Rounds, one relay | 56 | 3.05 | 14.9 | 66 / 127 |

With `--lose`, the 40 with 40 shards acknowledged everything within 296 ms. On five servers bytes and lookups, not entries, are most of the cost.

The holder splits a whole round at once, so an entry has one or two large batches instead of a hundred small ones.

## A sender with a fixed pool

Sixty-four connections that each wait a round send 640 requests a second. So a round must end when waiting brings nothing more.

- **Ending at a silence** misses a waiting sender beside a steady one. The rule is on the mean time of arrival since the last answer.
  Measured from the round's first request instead, a pool of 40 beside a steady sender got half of its requests out.
- **Weighting the usual gap by length** let one long gap keep the rounds long. Requests of one message now count as one arrival.
- **A slow sender never looks as if it waits.** But its positions come ever later, so a holder that sees nearly all of them overdue hurries.
- **Hurrying for the first 3 s of a load** was meant to help a cold start. It added entries just when they are dearest, and was removed.

In `RoundsTest`, with 5 ms commits, 28 connections keep up with the city, at 50 entries a second. In `LogBenchmark --connections 32`
on a busy machine neither design did: slots refused 0.7% as late, and rounds 17%. Small pools are the price of this design.

## The cold start

The city starting at once on 40 new virtual machines of 2 cores, with mobile delay and the Java client. One run a row, all on the same
machines, whose speeds differ up to twofold. Several rows change more than one thing.

| Change | Shards | Refused, of those sent in time |
| --- | --- | --- |
| Rounds, one relay; closed ticks kept apart | 40 | 47M |
| The load generator touches its heap first | 40 | 13.9M; 21.8M in a second run |
| No optimising compiler outside matching and packing | 40 | 18.8M |
| The same | 12 | 4.7M |
| All code optimised again; no hurrying | 12 | 7.6M |
| Four relays, a round each; the client copies nothing | 12 | 0.4M |
| The same, with the compiler at nice 5 | 40 | 6.1M |
| Followers relay; less inlining; the client copies only after twice the usual reply | 12 | 0.08M |
| The same without mobile delay | 13 | none |
| The same, from 256 plain connections, with the compiler at nice 5 | 12 | none |

I expected slow commits. A trace showed them at 10 ms while leaders' answers took 1 to 3 s, and four other causes:

1. **The load generator stalled.** Its backlog grew its heap, and first touching memory is so slow on these machines that it sent 9 s late.
2. **The client doubled the load.** When every server is slow each is silent for 200 ms, so gateways took in 4M to 6M positions a second.
3. **One relay was too few.** Cold, with two cores, it got its messages up to 4.5 s late.
4. **Forty shards** are three times the entries and path reads of 13, in code that is not yet compiled.

Three servers of 2 cores showed a loop as well. When applying fell behind, a closed tick did not look sealed, so resends for it became
entries, and applying fell further. Meanwhile the client served its newest *attempt* first, and its backlog left no room for new positions.
Now a closed tick never makes an entry, and open ticks go first on both sides.

## Still open

- **Three servers of 2 cores**, one of them slow, refused 3M to 11M positions at a cold start, and results were stale for a minute or more. The
  compiler at nice 5 gave the two best runs. A plain sender that goes oldest first never caught up there: refusing a position as late
  takes twice the bytes of accepting it.
- **With 13 shards on 40 servers**, killing a leader and pausing one, each just before a close, refused nothing but made one tick stale. With 9 servers and
  shards of that size on one busy machine, the election took 0.25 s and the new leader's first path read 1 s more. It keys the whole shard from nothing,
  in code that a follower has never run. Keeping one follower's keys ready is untried.
- **Processes are uneven there**, at 2 to 3 times the mean over 10 ticks. Leaders use about 40% more than the rest, and machines differ.
- Servers do not rehearse saving before they report ready, and 100 servers were only counted, in `RoundsTest`.
