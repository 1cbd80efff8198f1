# Why a region's cores idle

> **Partly overturned.** Higher tiers do stop at 3/4: see [probes-first](probes-first.md). Searches [stop sooner](when-searches-stop.md) while delivery is slow.

## The problem

On 5 × 4 the city's search took 173 ms for about 380 ms of CPU. By day the servers were late with 17 of 20 cores in use, and a tick started 100 to 200 ms after its close.

We logged every step, parallel loop and phase of five real servers, with its thread's CPU time. The machine had two or three runnable threads to a core throughout, so the traces show the order of work and its CPU.
**Their wall times compare nothing, and no change here was timed alone on a quiet machine.** With a cheaper engine too, one quiet run each took the day's start to 20 ms and its share on time from 95.2% to 99.87%.
The city's search was still 172 ms.

## The roofline

The city's steps take 310 ms of CPU in a mean region: 120 for probes, 100 for its own costly riders, 65 for the ordinary ones and 25 for the forest's upkeep. That is 80 ms on four cores.
The dearest region of a tick has 1.15 to 1.6 times the mean, since maps level a region's whole time over an epoch and not one tick's searches. So 100 to 130 ms is the limit for this engine.

## What the traces showed

| Found | Change | Seen afterwards |
| --- | --- | --- |
| The costliest went first only after a tick that ended within 333 ms. Cheapest first ends with the dearest probes and their second rounds, on idle cores. So one slow tick made the next slow. | They go first for two thirds of what the last tick had to spare beyond 200 ms. New queries lead, as they may need several rounds. | Probes and merging took 3 ms of the critical path, from 82. That run was also less disturbed. |
| A region that had waited for 100 ms planned. Parts of a plan cannot be broken off, and the slowest region's last probes waited for them. | No plan ahead in the first half of a tick | Not told apart from the above |
| A late plan was followed by the read, 45 ms by day with no matching | The read starts at the close, beside the plan | In a stepped test they overlap |
| A cost report took 100 ms of one thread by day, two fifths of it to locate 20,000 paths | At most 4,096, which is 32 for each piece | Not timed |
| A hurried pause passed over all watches four times on one thread, 11 ms by day | It ends after the first | Not timed |
| A sixth of the search lay between steps, with the trace's own cost. Each costly rider was a step, and each change of rank went through the loop. | Light ones go up to 8 to a step, and a thread goes on while the costliest are first | Not timed |
| On a voter, the replica and the view each applied every change of queries | The later takes the other's outcome | The view's part was 0.7% of the day's CPU |

The reserve of 200 ms is by reasoning. If a tick runs over after its dearest riders went first, it loses many cheaper ones in their place.

## The limit of the searches, and a spiral that is not there

One region of a small country was stepped with a clock that counts distances and the forest's work, so that runs repeat. From tick 70 it had about 70% of what it needed. A pause that ran over delayed the next tick.

| Searches stop at | A missed query's cost falls by | Results lost in 60 ticks |
| --- | --- | ---: |
| 3/4 | 1/8 | 2.13% |
| **5/6** | **1/8** | 2.18% |
| 9/10 | 1/8 | 2.04% |
| 5/6 | 1/3 | 3.09% |
| 5/6 | 1/64 | 1.69% |

We had expected skipped plans to make searches ever dearer. They do not: the loss rose and fell with the traffic. A plan's work is done by the next searches instead, at about the same cost. So in a lasting overload the limit does not matter,
and in a passing one the later limit saves results. That clock leaves out sketches and sorting. With thread CPU as the clock, equal runs differed by more than the limits did.

Letting missed queries move up more slowly loses a fifth fewer, but a rider that has become cheap would wait eight times as long. We kept 1/8.

## Crowds

A crowd's queries left their tier after 8 ticks, even those that had never been searched, and then went ahead of every costly rider. They stay until they have been searched.

On one server of 4 cores, 60,000 queries started and ended beside 10,000, which is a fifth of 300,000 on five. All were exact and on time from their first tick, with a p99 of 291 ms. The pause before it took 520 ms. One run.

## One city's trouble

Two servers of 2 shared cores had a small country, and 30,000 more queries in one city for 15 of 45 ticks. That city was 80% on time, eight others 100%, and four 97.8% to 99.6%. One run. **So 99.9% for all is still not shown.**
In three ticks some events came up to 73 ms late, which would explain those four, since a feed waits for the troubled city until the searches stop. Stopping the higher tiers at 3/4 would have left that much slack. It is not built.

## A result outside the engine

On five stepped regions by night, all but prediction and the forest is 31% of matching, about 1.5 µs a result, and no method has a tenth of that. A step fetches its queries' centres and entries together, which was not timed.

With 10,000 single streams, the flush to TLS and the socket was three quarters of an event's write, and the streams' loop and ordering together two thirds as much as that flush. Nothing was changed there.

## What is left

- The forest's upkeep has serial stretches, in which three threads wait: its joins took 44 ms of wall time for 24 of CPU.
- About 60 ms of a cost report are still on one thread by day.
