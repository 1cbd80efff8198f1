# One driver for a tick, and what overload may cost

> **Partly overturned.** Backfills, drafts and slices are gone: see [the-present](the-present.md) and [drafts](drafts.md). A region plans without waiting for the barrier: see [fair-shares](fair-shares.md).

## The problem

A tick's state was spread over six classes and three kinds of thread. Each waited by polling the others' `BooleanSupplier`s every 15 or
20 ms, and each past symptom had a mechanism of its own: a lane for costly queries, a hold before the first results, a patience, a grace
for late ticks, a chair with a fallback. None of it could be stepped, so the only tests of it started real processes.

On 40 servers with hard traffic it collapsed. Matching threads shared a nice level with path reads, steering waited for each commit before
it fixed the next tick, and backfills were ordered for ticks that had left the log.

## The design

`Run` has one method for every event. It looks at how things stand, and moves through `Phase` as far as it can.

| Option | Verdict |
| --- | --- |
| Keep the blocking code, on virtual threads with a seeded scheduler | Reads best. But the JDK has no supported way to replace that scheduler, and the polling would stay. |
| A handler for each pair of phase and event | Ten phases and half a dozen events, and most cells say "a new map ends this". Not built. |
| **One step that reads the state** | A lost, repeated or early event does no harm, so a timer can stand in for the events that heartbeats do not send. |

The live run and a backfill are the same class with another `Course` and priority. The manual clock is a `TickSource`.

**Probes** wait in a list until the region is in their asker's stage or past it. Stages are ordered, which replaced four phases and
three predicates. No thread waits for a probe any more.

**The barrier** is one call to the tick's host, whose reply is the release: N − 1 calls where there were 2(N − 1), and N² after 200 ms.
A region that skips a tick never calls, so the host also reads the progress that heartbeats carry. Using only that would cost no
message, but it can be half a second old, and an epoch's handover and plan need that time.

**Planning runs at matching's priority.** It has the region to itself, and an unprivileged thread cannot be raised again. At the lowest priority, behind a
backfill, it would keep the next tick waiting for as long as it starved. It is cancelled at the next close instead.

**Matching has its own threads.** In one pool with path reads and delivery, those would queue behind a plan of 300 ms. All threads are
started at once, since one that a niced thread starts inherits its level.

**The nice levels were first 2, 7, 14 and 19,** for a clear order. But a nice thread yields to other processes too. On a host with five runnable
threads to a core, a backfill of 54 tiny ticks took 33 s and failed a fault run, and matching got 30 ms of a tick. They are now 2, 4, 8
and 12, so a level has about 2.5 times the weight of the next below matching. Readiness no longer waits for a warm-up that is starved.
That this is enough is not shown. The one run since had twelve busy loops on its four cores and a load average of 100; even the failure detector stood still
for up to 2.4 s, and it failed too.

## Overload

Each slice of queries has a rank of cost, which its probes carry, and a region does the lowest rank next. Answering probes first was the
first idea. It finishes whole queries too, but lets one region's costly riders starve another's cheap ones.

Runs on one shared machine: three servers with one matching thread each, and a tenth of the riders jumping in tick 90. The jump stays in
their windows for 60 ticks, and the shares are of those ticks.

| Version | Load | Host's load average | Exact | Late | Refused |
| --- | --- | --- | --- | --- | --- |
| Slices that end by the clock | 50,000 queries, ticks of 400 ms | about 15 | 80% | 0 | 0 |
| No moves, whole handovers | 120,000 queries, k = 20 | 25 to 35 | 58% | 0 | 0 |
| With the last slice, nice 7 | 80,000 queries, all on 3 shared cores | up to 175 | 37% | 0.4% | 0 once warm |
| The same | 50,000 queries, ticks of 400 ms | about 140 | 33% | 3.8% | 0.02% |

In the first two, all results were exact in the tick after the jump left the window. The rows do not compare: in the last two the host starved
matching before the jump as well.

- **Slices were first sized by last tick's cost.** In the tick of the jump one slice ran 200 ms past the stop, with its probes unsent. They
  now end by the clock.
- **The balancer made it worse.** Unsearched queries predict little, so it moved up to 17% of the paths three times in ten ticks, and each
  move made its queries cold. Nothing moves now while most regions are overloaded.
- **A handover was cancelled at the next close,** and the next load then asked for the same paths again. It is now always finished.
- **Stopping at three quarters was too late** when the cores were full. Storing took 30 to 100 ms and delivering as long, so a region's results
  missed the cutoff together. And with no time to plan, two thirds of the cheap queries failed in an epoch's first tick.
- **Ticks that came too late to begin were stored as given up.** After an outage they looked like a long overload, so streams that resumed got
  172,000 incomplete results and no backfill. Nothing is stored for them now.
- **What is left:** in the tick of a jump its riders still rank as cheap, and take the time of those behind them.

## Where the time goes on 40 servers

The city with mobile delay, on 40 machines of 2 cores, at `8c152d1`: p50 88 ms, p99 504. Each phase was logged on every server.

| Step after the close | Usual ms |
| --- | --- |
| The slowest of 40 shards seals, and sends its amendments | 20 to 45 |
| Amending | 3 |
| Searching again, with probes, in the median region | 10 |
| The slowest region, beyond that | 15 to 50 |
| Delivery | 15 to 25 |

The ticks over 150 ms had a late shard or one late region. Whether the collector or the host stopped it is not known.

**Drafts stay.** I expected mobile delay to leave shards short of the 96% that a draft needs. They reach it about 105 ms before the close.
On 40 servers a draft then saves only about 8 ms, judged by the ticks that got none. On five, with positions in time, it takes the median from 69
to 20 ms ([drafts.md](drafts.md)). One rule serves both, and a second scheme for large clusters would save 40 calls a server.

**Messages.** The barrier and the cost reports are constant for a server on average, and probes go to the regions that a score reaches.
Reads are one call for each region and shard, twice with a draft, so they are constant only if the shards are. The default is now a third of the servers, so they still grow, a third as fast. Gathering them through hubs
would make them grow as √N, for two more hops after every close. It was not built.

**An epoch's last tick** set the p99 on five servers of 4 cores: 60 to 135 ms, against about 48 for the others. Its handover began as the barrier
opened, and the shards' keying shared threads with the results on their way out. The handover now waits a sixteenth of a tick. The cause is inferred from
which ticks were slow, and the change has not been timed.

## Starting

The warm-up used to run before a server joined, which added up to 5 s to every restart. It now runs beside the start at the lowest priority,
ends when real positions come, and holds back only readiness. Rehearsal stays, as it also loads a joiner's paths and warms its queries.

- The first map was a suspect for the stale start on 40 servers. It gives the busiest region 1.4 times the mean of vehicles and 4.9 times
  that of riders, about 0.6 core-seconds of cold searches. But in the trace the servers finished ticks in 30 ms while nothing was being saved.
- A wider warm-up was not built. Of 6 s of compiling in a server's first 6 s of load, 1.9 were matching and paths, and the rest was flat.
- After all five were killed (1M vehicles, a busy machine), the first read was answered at 12.7 s, the live run was exact at 18 and the streams at 21.
  Letting the live run search the outage's ticks in order would save the backfill's load, about 3 s. It would also put live results behind
  old ones, and was not built.

## Size

| Tick and steering | Before | After |
| --- | --- | --- |
| Lines | 2,502 | 3,011 |
| Threads and pools of their own | 7, and one for each probe | none: two loops |
| Named durations | 24 | 18 |
| Ways to end or extend a search | the costly lane, the hold, patience, the grace, skipping | a last slice and a stop |
| Tests that step time | none | `TickDriverTest`, `SteeringTest` |

It is not smaller. Blocking code kept its state on the stack, and a state machine has to name it.
