# Starting and warming up

> **Partly overturned.** The ahead-of-time cache does win, and is now used: see [quick-start](quick-start.md). A restarted server's threads do [wait for the compilers](waiting-for-the-compilers.md), until it is warm.

After a power cut of all servers, positions were refused for up to 30 s, and results stayed stale for longer. Six mechanisms were meant
to make a start quick. Traced by thread and second, several of them were what made it slow.

The runs are `benchmarks/pinned.py` with `crash:all`: two servers with TLS on two cores each, the city's graph, everyday traffic with mobile delay
and 2,500 queries. The page cache survives. The host was shared, and one build varied by half within minutes, so a single run means
little. Times run from the start of the process to the close of the first tick from which 95% is saved, or on time.

## Where the seconds went

With 150,000 vehicles in each replica and a full log:

| Step | Seconds | Now |
| --- | --- | --- |
| The JVM, the graph's fingerprint, the index's checksum | 0.6, 0.1, 0.2 | The same |
| Touching the heap | 1.5 to 7 | Only with a new data folder |
| TLS, links and HTTP, mostly loading classes | 2 | Raft loads its logs meanwhile |
| Loading the logs, and elections | 2 | The same |
| Replaying them | 4.5 | About 3, since the compiler keeps up |
| The first read and load | 2 | The same |
| Cold searches | 7 | See below |

**Touching the heap** came before everything else, and we first removed it. On new virtual machines, servers then stood still for
350 to 570 ms at a time. Touching it in the background kept collections under 110 ms, but the touching
itself stalled servers for up to 750 ms while they were already members, and three overloaded servers of two cores still stood still. So a server with a
new data folder touches its heap before it joins, and a restart does not. With 100,000 vehicles a restarted server holds 0.6 to 0.7 GB that
cannot be paged out, against 2.3.

That did not end the stalls, so the heap may never have been their cause. The clean city on those three servers had 11% on time with touching in the
background, and 2% with touching first. In the second run only four pauses took over 150 ms, the longest 265, and none of them waited long for its safepoint. The machines had lost 20 to 80 s to their
hosts since they booted. We did not find the cause.

## What warms up

With 100,000 vehicles and a short log, and the compiler still at nice 5:

| | Stale ticks on new servers | Saved | On time |
| --- | --- | --- | --- |
| Nothing | 3 | 6.3 | 11.3 |
| Made-up matching, from the moment the index is open | 0, 1 | 6.5, 6.8 | 10.5, 10.8 |
| Nothing, without the vector module | 1, 1 | 6.8 | 8.8 |
| That, with an ahead-of-time cache and its profiles | 1 | 4.4 | 5.4 |

**The cache is the best start, and we cannot have it.** JDK 25 keeps profiles only with linked classes, and links none when an incubator
module is in the boot layer. Compact headers and G1 are no obstacle. Loading the vector module later, through the JDK's internals, ran, but
the cache could then not be assembled. Plain loops cost a quarter more matching [for good](prediction.md). The cache also
took 87 MB, and 50 s of training that each machine would have to repeat. [A later attempt](power-cut.md#the-ahead-of-time-cache-again) got round the module, and lost.

The third row shows what a cold search is. Vector code allocates every vector until the optimising compiler has had it, so the first ticks
took twenty times the CPU of later ones, and grew each heap by 0.8 GB.

## The compiler's turn

Two cores have one optimising compiler, and at a start its queue is long. With 150,000 vehicles and a log of 70 to 125 ticks, as successive
restarts in four runs. The last is of a later build, whose first read is quicker too:

| Compiler | Callers wait for vector code | Warm-up | Saved | On time | Matching in 20 s, core-s |
| --- | --- | --- | --- | --- | --- |
| Nice 5 | No | Yes | 9.5, 11.2 | 18.5, 19.2 | 11.4, 12.1 |
| Nice 0 | No | No | 8.4 | 15.4 | 7.9 |
| Nice 0 | Yes | No | 8.5 | 12.5 | 4.3 |
| Nice 0 | Yes | Yes | 9.2, 9.1 | 12.2, 11.1 | 4.0, 3.2 |
| The same, and thresholds that ignore the queue | Yes | No | 12.8 | 18.8 | 4.5 |
| **Nice 0, as shipped** | **No, but it is compiled early** | **Yes** | 8.4, 8.4 | 10.4, 10.4 | 3.2, 3.1 |

At nice 5 the compiler got an eighth of a core while the logs were replayed, which then took twice the CPU. That undoes the choice in
[jvm-flags.md](jvm-flags.md), which rested on one pair of runs. It also made a second warm-up, for replaying, needless. `Tier3DelayOn` changed nothing.

**Waiting seemed to win here, and lost on 40 machines.** With `BackgroundCompilation=false` a class goes to the head of the compiler's queue, and its caller waits. On
40 servers of two cores, 88% and 90% of results were then on time, against 96% and 97.5% without it. We suppose that each later recompile stops a search. So only the lower
thresholds for those classes stay.

## What stays

- **One warm-up**, `WarmUp`, until the region has real paths. At first it was cut off after 5 s, in which a starting server gave it under one
  core-second. It needs about 10. A new server's readiness waits 5 s for it, and a restart [puts most of it off](power-cut.md).
- **Rehearsal and `Standby`** are for a server that joins or takes over in a running cluster. They load real paths and keys, which no warm-up can. Rehearsal has since been deleted. Neither was measured by itself again. With both, on three servers that shared four cores, a shard's leader crashed and
  returned twice. Nothing was refused, and 1.9% of one tick was stale.
- **`Stint` and the class archive** serve `replay` and `demo`, whose whole run is a start ([starts.md](starts.md)). The archive takes a
  server on two cores from 3.2–3.7 s to 2.4–2.6 s before it listens. A release's server does not make one: that takes 17 s, and [later is no better](power-cut.md).

None of the restart figures is from separate machines. A warm-up through HTTP and Raft was not built. The commit before this work, with all six, is `782b04d`.

## Nice levels

Five levels became two: 0, and 4 for matching and background work. Four pools remain, as each keeps some work from queueing behind other work. With
30,000 queries of k = 60 from a cold start, one run each:

| Cores a server | Matching's nice level | On time | Positions refused as late | Longest wait for a safepoint | Servers suspected |
| --- | --- | --- | --- | --- | --- |
| 2 | 4 | 49% | 2.1% | 37 ms | None |
| 2 | 0 | 67% | 2.2% | 20 ms | None |
| 1 | 4 | 19% | 0.2% | 35 ms | None |
| 1 | 0 | 17% | 0.1% | 14 ms | None |

So on this machine the level shows no gain and little harm. We kept it for [what it did on 40 servers](tick-driver.md). Neither choice saved every
position that was sent just before its close. In the first two rows the load generator had one core, and may be the cause.
