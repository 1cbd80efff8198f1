# Interfaces and overload

Measured on five virtual machines of 4 cores, with clients on one of 8. Current figures are in `docs/interfaces.md`.

## A flood killed the cluster

Every queue had a bound, so we expected a flood to meet 429s. Beside the city, 20 million new vehicles were offered a second.
The log was quick enough to accept 189 million positions in 15 s, and half a minute later four of five servers had run out of
memory. What a flood exhausts is not a queue: each new vehicle costs a region a path for a whole window.

Limits for each sender were considered and not built. A city's fleet may well come from one address with one token, so the
heaviest sender need not be the culprit. What tells the fleet from a flood is that it was there first, and a shard's table
already knows that.

| Design, under the same flood | The city's results | The city's positions |
| --- | --- | --- |
| Bounded queues only | Four servers died | |
| Ration new vehicles and repeats, judging a batch by its first vehicle and then by a sample | 87.0% on time over 85 ticks | 35,499 late |
| Judge every position | 99.5% | 29,978 late |
| Also hold large refusals for a second, and refuse large requests before small ones | 100% in the ticks of both floods | None refused |

The sample was meant to spare the leader a lookup for each position. But the flood's batches began at different vehicles in
each tick, so many began with a known one and passed: one region grew from 530,000 paths to 2.5 million. The last two changes
were made together, so their shares of the gain are not known.

The price is that a real fleet which joins a busy cluster is also let in gradually. The capacity of 200,000 vehicles a core is
twice the city's density and not a measured limit. In the leaky run the cluster was on time again while it held the flood's
parked vehicles, so it is cautious.

## Starved of CPU

A stream that fell behind asked for ticks after their cutoff, and was treated like a reconnect: it waited up to 45 s for a
backfill, which added to the load. Now only ticks that closed before a stream opened get that effort.

With 16 busy loops beside each server, no event then came more than 1,253 ms after its close, and the first tick after the
loops was on time. With 100, servers lost their majority and streams had to reconnect. A reconnect is promised real results, so
those still came up to 38 s late. The first two attempts, with 64 and 400 loops, cost only five and four stale ticks: the loops
were started from another session, and the kernel seems to have shared the cores between sessions and not between threads.

## Ten thousand streams that end together

In two runs the last tick, and only it, was late for over a third of its results, by up to 1.5 s. Each client reconnected to learn
that its stream had ended, and each request for an ended query wrote a Raft entry to be sure of it. Such reads now share
entries, and a client that knows its last tick does not reconnect. The next run had no late result. It was close, at 918 ms.
The rest of that delay is in [streams.md](streams.md#ten-thousand-streams-in-one-client).

## What was not a problem

Single PUTs and DELETEs are one Raft entry each, and we planned to bundle them. At 2,000 a second they took 7 ms at the median
and 68 ms at the 99th percentile beside the city, so that was not built.

Beside 10,000 single streams, on three servers that shared 4 cores, they were about a fifth of the servers' CPU. Bundling is the next
gain there.

## The largest request

10,000 queries with 16 long ids each and 128 three-byte characters in the feed's name met the 8 MiB limit on bodies, and would
not have fitted a Raft entry of 4 MiB. The name's limit is now in bytes, and the body's is 32 MiB. A test holds the bound.

## Small replays

150 ticks of 3,000 vehicles on one machine of 4 cores, each beside a run with the defaults on the same machine:

| Change | Defaults | Changed |
| --- | --- | --- |
| Three shards instead of twelve | 16.5 s | 12.1 s |
| Only the quick compiler | 15.4 s | 11.3 s |
| Ten times the thresholds of the optimising compiler | 14.9 s | 12.9 s |
| No huge pages | 14.5 s | 15.6 s |

What came of this is in [starts.md](starts.md). Large replays are in [replay.md](replay.md).

## A whole fleet that jumps

One `bench` run began about a window after another with a different seed, and nearly all of its first 62 ticks were stale, with up
to 35 core-seconds of matching for a tick. It recovered by itself once the old positions had left the window. The likely
cause is that the same two million ids had all jumped across the city. This was not pursued.

An early JSON run, on servers that had just carried a small fleet, also had 13 stale ticks in the middle of its warm-up. The
cause is not known. A later run on new servers had only its first three.
