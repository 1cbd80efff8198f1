# Stalls, and the chain after a close

> **Partly overturned.** A seal waits a moment for [a gateway's last word](the-last-word.md), and a slow server can [lose its region too](ten-cities.md).

Ten cities on twenty machines were 94% on time with two thirds of the cores idle. The median server's steps took 230 ms, but each step waits for the slowest server, and the chain took 674.
A stall cost far more than its length, and nothing in the product said why.

## The trace

Each server marks the end of nine steps, and tells three ticks of them with its heartbeats, in about 70 bytes a tick. So every server can give the cluster's critical path, and no tool has to collect files.
A trace of every message had found the first causes, but needed a flag and a script. Marks that stay on their server could not tell a region's wait from its cause.

It charges a step from the moment when all servers had ended the one before. That is not the chain of any one result, but it adds up to the tick's time and names a stalled server. At first it blamed a woken leader for
seals and replies that nobody awaited any more. Those that end after the last load are now left out.

## What a stall cost

Four servers of one core on a shared machine, 500,000 everyday vehicles and 6,000 queries. A random server stops for 100 to 500 ms every other tick, the same ones in each run. One run of 80 ticks each, whose 244 samples equalled the oracle's.

| Build | On time | Saved |
| --- | ---: | ---: |
| Before | 96.93% | 99.33% |
| [Keys on every replica](keys-on-every-replica.md), keys and fetches behind results, and elections that are seen through | 99.04% | 99.90% |
| And a seal ahead of the backlog, a planner that waits 300 ms before it takes a region, and cheaper matching | 99.66% | 99.95% |

| Critical path, mean ms | Limit | Before | After |
| --- | --- | ---: | ---: |
| `start` | 0 | 10 | 5, 32 |
| `seal` | 5, and 26 for the stalls across a close | 85 | 62, 65 |
| `serve` | 3, and as much for stalls | 32 | 24, 28 |
| The longest `seal` of a late tick | The longest stall, 500 | 778 | 482, 519 |

*After* is the two runs with 12,000 queries below. The limits are one sync with a round trip, and 19 ns a path. Later steps changed with the matching. Without stalls, the city on five servers of 4 cores took 18 ms to seal, 20 to serve and 10 to load before, and 15, 19 and 25 after, when loading did more of the matching.
So the gain is in the worst ticks and hardly in the mean.

At full size, with two cities on five servers of 4 cores, the same stalls left 94.7% on time and 99.80% saved before, and 96.6% and 99.87% after. `seal` went from 56 ms to 33 and `serve` from 80 to 46.
The goal is 99.5% and 99.9%. The search alone took 510 ms in both, and was still stopped after three quarters of a tick.

| Change | Alone |
| --- | --- |
| No keying on followers | 96% on time, from 78% to 85%, in a prototype: three servers of 2 cores, 2.75M clean vehicles, a stall of 100 to 300 ms in every tick |
| Keys and fetches in the background | 92% in the same |
| Replies made in parallel | Loaded at 68 ms and not 102 there, with a parallel seal. One core cannot show it. |
| A seal ahead of the backlog | Nothing alone there. With the others, the wait beyond a stall fell from 37 ms to 13. |
| Elections are seen through | Before, one failed election cost a whole tick, two fifths of that run's loss. In the last run new leaders were mostly known within 150 ms of the suspicion. |
| A reader also asks a follower once the leader is quiet | Not seen in a run. It helps fetches and trails. A tick's own read rarely gains, since followers hear of a seal's commit only with the next entry. |

**The election that failed.** Followers suspect a leader after 350 ms and choose the one with the longest log. A leader that woke just then sent an entry to the other follower, which refused its vote. The new term still deposed the leader, and the next try came
350 ms later. Now a follower refuses the suspected leader for 250 ms. A longer patience would have avoided most elections too, but notices every crash later.

**What is still refused** is nearly all sent to the stopped server just before a close: about 1% of a tick for each stall across one. The server cannot know that those came in time. Only a sender that repeats a
request elsewhere within 100 ms could save them, at the price of doubling an overload.

## When the leader stalls across the close

| Option | Verdict |
| --- | --- |
| A follower seals by its own clock | The leader may have acknowledged positions that it lacks. Only an election rules that out. |
| Elect after 140 ms of silence if a seal is due | Not built. It would seal up to 200 ms sooner, but the stalled server also has a region, and its results and all that probe it would wait as long. Every long collection would move leads. |
| Other leaders wait for a stalled gateway's positions | It would accept some that were sent after the close. |
| **Wait, elect at 350 ms, and add nothing to the stall** | Built |

So a stall of length L makes results late when L and the rest of the chain pass the searches' limit. What is left is to shorten the search, or to move that limit.

## The searches' limit

Searches stopped three quarters of a tick after the close, from a time when all results were packed and copied afterwards. They now leave in parts, and the last takes 20 to 50 ms. The limit is five sixths.
With 12,000 queries and the same stalls, 99.85% were on time, against 95.8% with three quarters. That is one run each, and the machine was busier in the worse one, so the true gain is smaller. Under overload the pause is a third shorter.

## A slow server

A server that got a quarter of its cores gave up all its work, but one that lost half of its time to its host kept its leads, and had the longest step in 9 of 20 late ticks. It now gives up only its leads.

| Sign | With half of a server's time taken, in turns of 30 ms |
| --- | --- |
| Its workers get less CPU time than they want | 7 to 10 ms, where 64 count. The rest of the process hides it. |
| **It serves three ticks twice as late as the others, and 100 ms later** | Never, with shards so small that it served within 100 ms. Kept for large shards and for causes that nothing measures. |
| **Three tenths of its timers are late, and three times the others' share** | Its leads moved within 2 s, twice in two trials, and came back 11 s after the fault. |

Neither fired in 160 ticks of stalls. Only one server in ten may give up its leads so, since those that take them are slower for it.

## Not found out

Whether ten cities fit twelve servers, and how many ticks their start disturbs. In a start of 800,000 vehicles on two servers of 2 cores, keys and replies were 3% of the CPU time, and the load generator's one core was the limit.
