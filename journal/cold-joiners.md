# Why did a restart cost more than the stop?

Forty servers of 2 cores were restarted in turn with SIGTERM, under the everyday city. The stops cost next to nothing, but 97.8% of results were on time. The ticks showed one
shape 40 times: about 12 s after each start, 4% to 7% of results were `incomplete` for ten ticks. One server of forty owns only 2.5% of the queries.

Two changes had each been right by itself. A restart [put off its warm-up](quick-start.md) until it was ready, to leave its cores to the replay. And a joiner
[got a region](planned-moves.md) as soon as its empty one kept up with the ticks, which an empty region does with any code. The warm-up ends once there is real work, so it had about 7 s of the 20 that it needs.
Costly riders probe most regions, so we take the loss to be theirs: they all waited for the one whose search was not compiled.

| Option | Verdict |
| --- | --- |
| A smaller first share | Not tried. Every costly rider would still wait for that region, and less work compiles it more slowly. |
| Warm up before being ready | It delays the replicas and, after a power cut, the saving of positions. |
| Announce the cold as a `Drain` | After a power cut all would give up their regions at once. |
| **A joiner announces that it is cold, and gets no region until it is warm** | Built. A server that is in the map keeps its place, so a start of all is unchanged. |

## What it gains

One run each, on the same 40 machines, half an hour apart.

| | Before | After |
| --- | --- | --- |
| 13 servers return after a power loss, in ticks' worth lost | 2.6 | 0.25 |
| All 40 are restarted in turn, on time | 97.8% | 99.3% |
| And positions saved | 99.99% | 99.96% |

The second run shared its hosts with a cluster of 100. We did not trace what is left, or the refusals.

## What it costs

A restarted server now stands idle for 22 to 29 s, where it was about 12. The rest carry its share for that long, which matters on five servers that are nearly full.
A warm-up that stopped once the compiler's queue was empty might halve that, and was not tried.
