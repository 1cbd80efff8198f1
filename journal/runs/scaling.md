# From 5 servers to 40, and from one city to ten

The first runs on 40 servers collapsed. This is what was wrong, in the order found. All runs used virtual machines (AMD
EPYC, 4 GiB a core, about 2 ms round trip), TLS, a new cluster and a new seed. The machines differ in speed, their hosts
were shared, and their network is a tunnel that runs on the machine's own cores, so a packet costs far more than usual.
Several changes often went in between two runs, so a row shows their joint effect.

## Every run

Rush hour, after 60 ticks of warm-up. Latency marked * was taken with the load generator's own clock, which turned out to
be wrong: when measured later, 52 ms too low for the city, and from 33 ms too low to 80 ms too high among the five
generators of ten cities.

**The city on 40 × 2 cores**

| Seed | Ticks | Change | On time | p99 | Ack p99 | Core-s a tick |
| --- | --- | --- | --- | --- | --- | --- |
| 101 | 300 | None | Stale until about tick 85; the report was lost | 80 to 185* by tick | 77 to 180 by tick | |
| 102 | 120 | Relays | 100%, from tick 50 | 213* | 135 | 16.1 |
| 103 | 120 | Priorities, patient evictions, first map | 100%, from tick 30 | 239* | 106 | 13.7 |
| 104 | 120 | ZGC, as a trial | 100%, but only 99.87% accepted | 326* | 1,614 | 14.4 |
| 105 | 300 | G1 again, the chair, warm-up at start | 100% | 142* | 80 | 12.1 |
| 106 | 200 | Kill, pause and cut | 100% | 295* | 114 | 12.8 |
| 107 | 190 | `--partition count` | 100% | 171* | 85 | 12.8 |
| 108 | 80 | `event-crowd` | 100% | 186* | 85 | 15.2 |
| 110 | 300 | Second witness, the cluster's clock | 100% | 160 | 81 | 14.2 |
| 111 | 100 | Kill, pause and cut, each just before a close | 87.6%; 91.5% accepted | 5,538 | 5,374 | 17.2 |
| 112 | 110 | The same timing, with nothing else on the client machine | 99.77%: one partly stale tick, at the cut; all accepted | 684 | 193 | 14.9 |

**Ten cities on 40 × 4 cores**

| Seed | Ticks | Change | On time | p99 |
| --- | --- | --- | --- | --- |
| 201 | 120 | Relays | 0%; 43% accepted, three servers died | |
| 202 | stopped | Priorities, patient evictions, first map | None; 11 servers evicted in 50 ticks | |
| 203 | 120 | Compact queries, balancing under overload | 4.7% in the part that was read | |
| 204 | 120 | Cheap keys for new trips, five-byte positions, the chair | 94.8% | 897 to 963* |
| 205 | 300 | Shared period means, a 45% heap, later backfills | 99.997% | 528 to 586* |
| 206 | 300 | A 20% reserve, second witness, the cluster's clock | 99.45%; 98.3% accepted, so it does not count | 492 to 504 in four parts, 1,581 in one |

Seed 101's oracle check, and the second half of one part's check for seed 205, ended without a verdict. Each shared its
machine's memory with the next run. Seed 109 grew a cluster from 5 servers to 40. Every check that finished found no fault. 

**Smaller clusters** of 4 cores, for 180 ticks

| Servers | Vehicles | On time | p99* | Core-seconds a tick for a million vehicles |
| --- | --- | --- | --- | --- |
| 5 | 2.5M | 100% | 166 ms | 1.36 |
| 5 | **3.75M** | 100% | 315 ms | 1.20 |
| 5 | 5M | 98.3% | 913 ms | 1.25 |
| 10 | 5M | 100% | 248 ms | 1.67 |
| 10 | **7.5M** | 100% | 385 ms | 1.45 |
| 20 | **10M** | 100% | 369 ms | 1.66 |
| 20 | 15M | 90.3% | 1,004 ms | 1.65 |
| 40 | **20M** | 99.997% | 586 ms | 1.63 |

**Losing one of 40**, in seeds 106, 111 and 112

| Run | Killed | Paused | Cut off |
| --- | --- | --- | --- |
| Faults 0.1 to 0.5 s after a close, a minute apart | 0 stale ticks | 0 | 0 |
| Faults just before a close, 20 s apart | **13**, and 8.5% of the run's positions late | **2** | 0 |
| The same timing, with an idle client machine | 0 | 0 | 1 |

After the second run's kill, the servers finished that tick in 0.93 s and the next eleven in under 0.3 s each. The client
took twelve seconds to recover, on a machine that was also busy with another run's oracle check. A healthy server was evicted
meanwhile, and a loss within 10 s of another is acted on only after 1.5 s more: hence the pause's two ticks. The third run
points to the busy client machine, but one run does not prove it.

## Packets, not bytes

A server of the 40 sent about 4,100 packets a second and spent 0.8 of its 2 cores, of which matching was 0.03. Every batch
has positions for every shard, so 1,000 batches a second became 40,000 messages and as many replies. Holding batches for
company does not help when each gateway gets one every 40 ms.

**Relays.** Gateways form three teams. In each 20 ms slot they hand their batches to one team member, which writes to the 40
leaders. That left 2,300 packets a second, of which 1,200 are there with no load at all. Positions cross the network once
more. A relay makes one attempt and the gateway retries directly, so the outcomes mean what they did before. I considered
a grid with two merging hops, and did not build it: it waits twice.

**The chair.** At the end of a tick every region told every other that it had finished: 1,560 calls, just when results
were being delivered. Now each tells one, which tells all: 78 calls. After 200 ms they fall back to asking each other.

## Overload fed itself

At ten cities, a cold JVM under full load missed heartbeats for a second. The control leader moved the silent servers'
regions to the others, which silenced those. In two seconds 40 regions became 15, and then heaps ran out.

- Matching and path reads now run at a lower priority than the network.
- Only one silent server in a calm cluster is evicted at once. Several, or one soon after another, get 1.5 s. Single links also
  stalled for over 350 ms, about four times a minute among 1,560, so a large cluster wants a second witness too.
- A backfill doubles every region. It now waits until the live run has caught up. One gateway that briefly missed one
  server had been enough to order one, at a cost of three stale ticks and an eviction.
- The first map cut the curve into equal lengths, which left some servers empty. It now gives each equal numbers of roads.
- An overloaded region could not get relief. It did not report ticks that it skipped, its unsearched queries predicted no
  cost, and a returning server's rehearsal blocked balancing for up to 40 s.

## Costs that only a large load showed

- **New trips.** A path with a gap in its key ticks was keyed from its whole window. At a cold start that is every path, and
  each server spent 20 s of CPU on reads in the first 34 ticks. Period means now cover gaps and first positions, and the
  readers that wait for them share the work.
- **Wide positions.** With 7.7 million edges, 32 bits leave 51 m for the offset, and any point further along took 12 bytes.
  Such graphs now use five.
- **Queries.** Every server is sent every query. At about 60 bytes each, followers fell behind and asked for snapshots,
  and the control leader went silent. They are now written as differences. Adding 500,000 within ten seconds still
  makes voters miss heartbeats.
- **The heap.** With 35% of 16 GiB, eight full collections of 220 to 480 ms came within two minutes, and most evicted their
  server. With 45% there was one, because the young generation had taken the room needed to copy into. The reserve is now 20%.

## A bug that needed 40 servers

In the ZGC trial, 9 of 40 gateways knew no leader for one shard for the rest of the run. They were those that heard one
phase of heartbeats. My reading is that a deposed leader had announced its successor's term for a moment, displacing the
true claim, which was never repeated. A test reproduces that sequence, and claims are now read again while a group has no
leader. The trial says little about ZGC, beyond 4 GB of RSS against 2.7.

## Checking a run that no one machine can hold

The oracle's record of 20 million vehicles would take 19 GB. Each part of a split `bench` knows only its own vehicles and 100
riders that all parts send. It merges its own best matches with those that the result claims from other parts, and must get
the result back. If every part does, each match has the right score and nobody has a better one. Parts exchange nothing.

## With drafts and detours

[Drafts](../drafts.md), [detours](../detours.md) and [the collector's settings](../collector.md) brought the city on 40 servers and ten cities within
their goals. All runs, on the cluster's clock:

| Seed | Commit | Servers, vehicles | Ticks | On time | p99 | Stale in the warm-up | Note |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 301 | `929f628` | 40 × 2, 2M | 70 | 99.9993% | 696 | 2 | No detours |
| 302 | `7481fdb` | 40 × 2, 2M | 120 | 100% | 99 | 15 | |
| 303 | `1e5eff1` | 40 × 2, 2M | 90 | 100% | 36 | 1 | |
| 304 | `1e5eff1` | 40 × 2, 2M | 100 | 97.1% | 1,794 | 2 | Kill, pause and cut; see below |
| 411, 412 | `48c4e29` | 40 × 2, 2M | 300 | 100% | 50, 54 | 20, 24 | |
| 461 | `a8effa3` | 40 × 2, 2M | 70 | 100% | 123 | 1 | A crowd |
| 462 | `a8effa3` | 40 × 2, 2M | 130 | 100% | 218 | 14 | Kill, pause and cut |
| 307 | `d3744f0` | 40 × 4, 28M | 200 | 97.7 to 98.4% | 926 | 46 | No samples; one generator lost 1.2% |
| 441 | `48c4e29` | 40 × 4, 20M | 300 | 100% | 124 | 6 to 35 | |
| 442 | `e4d5111` | 40 × 4, 28M | 300 | 99.2% | 909 | 15 to 31 | |
| 447 | `a8effa3` | 40 × 4, 25M | 300 | 98.4 to 99.0% | 909 | 31 to 43 | |
| 443 | `a8effa3` | 20 × 4, 15M | 240 | 97.5% | 909 | 39 to 48 | |
| 444 | `a8effa3` | 10 × 4, 10M | 240 | 54.6% | 950 | | 421 full collections; no sample could be checked |
| 445 | `a8effa3` | 5 × 4, 5M | 240 | 98.1% | 913 | 15 | 21 full collections |
| 446 | `a8effa3` | 5 × 4, 4.375M | 300 | 100% | 74 | | Its verdict was not collected |

No check that finished found a fault. An earlier run of 5M on five servers was stopped before its report, after five full collections.

The ratio of vehicles a core fell from 67% to 57% only because five servers were shown to hold more. At 28M a server's live heap was 4.5 GB: 2.5 of
stored positions, 1.4 of paths and keys, and 0.2 of queries. The log's 225 ticks on three replicas are the thing to shrink.

## The load generator

In seed 304 a kill cost three late ticks and 4M late positions, while the servers finished those ticks in about 200 ms. `bench` had just moved to ZGC, which
let its heap grow into untouched memory, and was slow for seconds at a time. It now collects every 2 s. Before that, G1's pauses of 25 ms in `bench`
had been about 1% of its time, and so had set the p99s that it reported.

The client library had faults of its own, each found by a cold start:

1. It opened up to 128 connections to each server: 4,000 TLS handshakes at once, and it stayed behind for 45 s. The limit is now 640 in all.
2. That made a queue, served in order. In seed 412 every batch waited until it was late, and almost nothing was saved for 25 s while the servers
   were at their usual CPU. The newest request now goes first. The city's next two starts had 1 and 14 stale ticks, so this is not yet shown to be enough.

## Still open

- **A start at full load** left up to 50 ticks stale, which is what failed the runs of 15M to 28M. [Its causes](../cold-start.md) were found
  on one machine, and those runs have not been repeated.
- **A server without enough heap** collects in circles, and stays stale for as long as the load lasts.
- **Patience has a price.** A pause or a cut within 10 s of another loss is acted on 1.5 s later.

## Wrong guesses

- I blamed the 200 to 400 ms ticks on lost packets. In a minute at full load the one machine I sampled had no timeout, and all 214
  of its retransmissions were needless. The network was [holding them](../detours.md).
- I trusted the machines' clocks until `bench` printed a p99 of 0 ms. It now measures on the cluster's clock.
