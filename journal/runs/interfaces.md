# Interfaces and overload

Measured on five virtual machines of 4 cores, with clients on one of 8.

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
The rest of that delay is in [streams.md](../streams.md#ten-thousand-streams-in-one-client).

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

What came of this is in [starts.md](../starts.md). Large replays are in [replay.md](../replay.md).

## A whole fleet that jumps

One `bench` run began about a window after another with a different seed, and nearly all of its first 62 ticks were stale, with up
to 35 core-seconds of matching for a tick. It recovered by itself once the old positions had left the window. The likely
cause is that the same two million ids had all jumped across the city. This was not pursued.

An early JSON run, on servers that had just carried a small fleet, also had 13 stale ticks in the middle of its warm-up. The
cause is not known. A later run on new servers had only its first three.

## The figures of the first two releases

Every figure in the first table is from one run. Its first row is of commit c7d8627, and the rest, like those under Overload, of the first release.
All were taken before positions were saved in [rounds](../rounds.md) and admitted by [memory](../memory-account.md).

The cluster is five virtual machines of 4 cores (AMD EPYC, 16 GiB, about 2 ms round trip) with TLS and default settings.
Clients and the commands that start their own servers ran on a sixth, of 8 cores. *The city* is
`graph generate --intersections 500000 --seed 1` with `--vehicles 2000000 --queries 50000`. `bench` and `stress` also take
`--cluster`, and `bench` and `stress flood` take `--graph`. Latency is from the scheduled close to the subscriber, and CPU is the
cluster's for one tick. Measured ticks follow a warm-up: the first ticks on new servers are stale.

| Interface | Command | Figures | Answers |
| --- | --- | --- | --- |
| JSON positions and feeds, the city | `bench --json --ticks 60 --seed 438` | All on time; p50 70 ms, p99 222 ms; acknowledged in p99 81 ms; 2.6 core-seconds | 3 samples right |
| Batches of 1, 10,000 a second, each a request. The client now joins those that have to wait | `bench --vehicles 10000 --queries 500 --batch 1 --ticks 20 --seed 23306` | All on time; p99 41 ms; acknowledged in p99 45 ms; 1.9 core-seconds | 104 samples right |
| Single PUTs and DELETEs, 1,000 of each a second, beside the city | `stress churn --seconds 15` | p50 7 ms, p99 68 ms; about 0.5 core more on a server | 15,000 with the right ticks |
| Latitude and longitude, 200,000 a second, beside the city | `stress flood --latlon --rate 200000 --batch 2000` | Acknowledged in p50 40 ms, p99 87 ms | All accepted |
| Latitude and longitude, 2 million a second, without queries | `stress flood --latlon --rate 2000000 --batch 2000 --seconds 20` | Acknowledged in p50 39 ms, p99 252 ms; the sender left out 1% | All accepted |
| 10,000 queries with k = 100, 16 excluded 19-digit ids and a 128-byte feed | `POST /v1/queries`, 6.2 MB | 310 ms | All started |
| Import of Monaco, 1.8 MB | `graph import` | 1.3 s | |
| Making the city and its index | `graph generate`, `graph index` | 1.7 s and 14 s | |
| Five new servers, with the city's index cached | `server` | Ready in 5.5 to 7.2 s | |
| One server killed and restarted with 727 MB of log | `server` | Ready in 10.0 s | |

### Many streams and large replays

Three servers and their client shared 10 cores of a busy AMD EPYC host, without TLS. Each `bench` is
`bench --servers 3 --vehicles 500000 --queries 50000 --warmup 20 --ticks 20 --samples 4` on the city's roads, with heaps of 5 GB. In every run
all results were on time and all samples right.

| Load | Options | p50, ms | p99, ms |
| --- | --- | --- | --- |
| Binary feeds | `--seed 615` | 25 | 50 |
| JSON positions and feeds | `--json --seed 614` | 42 | 78 |
| 10,000 single streams, 1,000 queries started a tick, batches of 65,536 | `--streams 10000 --churn 1000 --batch 65536`, seeds 611 to 613 | 86, 88, 89 | 231, 169, 162 |

A stream costs its server a socket write each tick. A tick of JSON feeds is 23 MB, which costs a Java client 70 ms of CPU to parse.

On the same cores, `replay` of 80 ticks of the city (`record --seed 501`) took 36.6, 37.8 and 36.3 s from the command to its end, and wrote the
same 1.8 GB each time. It keeps all cores busy.

### On one small machine

Three runs each, in seconds from the command to its end, on 4 cores of a busy, shared AMD EPYC host and with
`TAILWATCH_JAVA_OPTS=-Xmx2500m`. There are three servers and the index is cached. All runs of a replay wrote the same results.
The host's 32 cores had a load average of 70 to 125, and its speed varies by half with that load. The row on reading coordinates was measured
separately.

| Job | Seconds |
| --- | --- |
| `replay` of 150 ticks, 3,000 vehicles and 50 queries on 20,000 intersections | 5.4, 5.6, 6.7 |
| The same with `--servers 7` on 2 cores, with heaps of 1 GB | 28, 31, 32 |
| `replay` of 150 ticks, 20,000 vehicles and 500 queries on 100,000 intersections, rush hour | 7.9, 8.6, 9.2 |
| `replay` of 40 ticks, 1,000,000 vehicles and 25,000 queries on the city's roads | 35, 40, 45 |
| Reading 6 million rows of latitude and longitude for a replay, on 2 cores | 5.5, 5.7, 6.4 |
| `demo --seconds 1`, on 2 cores and with the default heaps | 10.3, 10.6, 10.7 |
| `cluster` on the city's roads, until all are ready | 9.6, 10.2, 13.8 |
| One of its servers killed and restarted, until it is ready | 4.8, 5.8, 9.2 |

Most of a short run is each JVM loading and compiling its code. An idle server on the city's roads holds 32 MB of heap; the graph and
its index are mapped files, which the servers on one machine share.

### Overload

Each of these ran beside `bench` with the city.

| Trouble | Command | What the city's clients saw | What the troublemaker saw |
| --- | --- | --- | --- |
| 20 million new vehicles offered a second, for 30 s | `stress flood --rate 20000000` | Every position accepted and every result on time; at most 672 ms | 429 for 85% of its requests, which slowed it to 13 million a second |
| As many repeats, for 15 s | `stress flood --rate 20000000 --vehicles 131072` | The same; at most 268 ms | 429 for 80% |
| 200 subscribers that never read a feed of 10,000 queries | `stress deaf --streams 200 --seconds 50` | The same; at most 166 ms | All 200 streams closed |
| 16 busy loops beside each server, for 30 s | | 30 ticks `incomplete`, none more than 1.3 s after its close; about 2% of those ticks' positions `late`; on time again at once | |
| 100 busy loops beside each server, for 30 s | | An outage: servers lost their majority and ended their streams. Resumed ticks came up to 38 s late, and results were on time 11 s after the loops ended | |

A server needs cores of its own. Without them it misses heartbeats, and the others cannot tell it from a dead one.

## What each interface cost at 55da99f

### Positions and streams

Three servers and their client shared 10 cores of a busy AMD EPYC host, without TLS and with heaps of 4 GB. A row is one run. In each, every
position was accepted, every measured result was on time, and the samples equalled the oracle. From 1 to 16 ticks of the warm-up were stale.

```sh
./tailwatch bench --graph city --servers 3 --threads 3 --vehicles 500000 --queries 50000 --warmup 30 --ticks 20 --samples 4
```

| Load | Options | Close to receipt, p50 and p99 | Acknowledged, p50 and p99 | Core-seconds a tick |
| --- | --- | --- | --- | --- |
| Binary positions and feeds | | 52, 189 ms | 77, 146 ms | 2.0 |
| JSON positions and feeds | `--json` | 96, 144 ms | 86, 164 ms | 2.6 |
| 10,000 single streams, 1,000 queries started a tick, and the largest batches | `--streams 10000 --churn 1000 --batch 65536` | 141, 217 ms | 26, 89 ms | 2.7 |
| 10,000 batches of 1 a second, which the client joins if they have to wait | `--vehicles 10000 --queries 500 --batch 1` | 17, 25 ms | 52, 95 ms | 2.0 |

A stream costs its server a socket write each tick, so use feeds for many queries. A query change takes about 30 ms under load, and
a cluster adds about 30,000 queries a second in bulk ([method](../query-table.md)).

### On one small machine

Three runs each, from the command to its end, on 4 cores of that host with heaps of 2.5 GB and the road index cached. Most of the time is
each JVM loading and compiling its code.

| Job | Seconds |
| --- | --- |
| `replay` of 150 ticks, 3,000 vehicles and 50 queries on 20,000 intersections | 9.0, 9.2, 9.4 |
| `demo --seconds 1` | 6.8, 7.0, 8.0 |
