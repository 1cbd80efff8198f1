# Recovery within a tick

The target is at most two stale ticks when one of five servers is lost under the full city, and none when it returns. The first
runs gave two or three for a kill, three more for the restart, and about ten for a cold start.

All figures are from 2,000,000 vehicles and 50,000 queries on five virtual machines of 4 cores. Each row below is one or two
runs, and other work on the engine went in between them, so they show direction and are no controlled comparison. The 30 trials
of the finished code are in [docs/failover.md](../docs/failover.md).

## Seeing it

Per-tick totals could not say who was waiting for whom. `Run` now logs each step of a tick at debug level, and lining up the five
logs explained every stale tick below.

## What was changed

| Problem, and how it showed | Change | Before | After |
| --- | --- | --- | --- |
| New shard leaders worked out every key from nothing | Followers keep keys too | Recovery load 1.9 s | 0.2 to 1.0 s |
| All three replicas did that on the epoch's last tick, the busiest one | A follower takes another tick of the epoch, by shard | Three times the work on that tick | Not timed apart |
| A loss on an epoch's last tick took regions back to the old epoch, then forward again | A map's first tick is searched under the next tick's epoch | Three handoffs | One |
| A cold JVM met 2,000,000 new paths, and the first recovery of a process took 1.3 s against 0.7 s for the second | `WarmUp` matches up to 20,000 made-up vehicles, and loses a region, before the server joins | 12 stale ticks at the start | 2 to 4 |
| A restarted server was handed its shards while its rehearsal filled its cores. An epoch's read then took over 0.9 s | It leads only once it has a region | 1 stale tick, 24,000 positions refused | None stale |
| Clients came back to a server that had its log but had not applied it | It is not ready until it has | 4,000 refused in one of three restarts | None in ten |

Searching tick t under the next epoch is exact because that epoch's key ticks are in t's window, which is all that `Cover` needs.
Regions agree on the epoch because it depends only on the tick and the committed plan. `RegionTest` checks it against the oracle.

## A full disk

One server's disk was filled to within 300 MB for 65 s.

| Design | Positions refused |
| --- | --- |
| Its shards refuse positions, and its replicas move away while it is short | 19,006,169 |
| One short disk refuses nothing if three other servers have room, and replicas stay away for ten minutes | 0 |

The first design flapped. Leaving freed the disk, so the replicas came back and filled it, five times in a minute. Treating the
server as retiring was rejected unbuilt: that would leave a cluster of three with two copies.

## Wrong guesses, and what was left alone

- **Reading windows looked like the bottleneck.** Once keys were ready, reading all of a lost region took 0.1 to 0.45 s, including
  the wait for elections. Nothing in `WindowCodec` was changed.
- **Not searching again the queries that have results** would save a warm search, about 50 ms. The 0.25 to 0.6 s of a recovery's
  search is the inherited queries and their probes, which are cold whichever tick they first meet.
- **Skipping a tick that is already late** saves as little, for the same reason, and a subscriber that moves needs that tick.
- **A standby copy of each region** was not built. It doubles the memory and the loading of every tick, to save one stale tick.
- **The rest of the cold start is the compiler.** In a profile of one server's first 12 s, it had 4.2 of 8.8 s of samples. The
  warm-up does not exercise HTTP, TLS or Raft.

## After the trials

Eviction was then changed to need a second witness, so six more trials were run, two of each kind. Both pauses made one tick stale,
and the others none. One pause had 15,317 positions refused and one cut 14,947. No return made a tick stale.

## Thirty trials before drafts

The city on five machines of 4 cores, at `26a4582`, in steady traffic. At most one tick was stale in each, and none when the server returned.
*When* is the place in its epoch of the last tick to have closed, and the time since. The 64 results that were compared with brute force were right.

| Fault | Server | When | Away, s | Stale ticks | Stale results | Positions refused | Slowest result, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `kill -9` | 1, control leader | 0 + 647 ms | 30 | 0 | 0 | 0 | 473 |
| `kill -9` | 4 | 0 + 247 ms | 30 | 0 | 0 | 0 | 134 |
| `kill -9` | 2 | 1 + 848 ms | 3 | 0 | 0 | 0 | 494 |
| `kill -9` | 3 | 2 + 553 ms | 1 | 0 | 0 | 0 | 153 |
| `kill -9` | 0, control leader | 4 + 947 ms | 8 | 0 | 0 | 0 | 528 |
| `kill -9` | 1 | 4 + 48 ms | 4 | 0 | 0 | 0 | 848 |
| `kill -9` | 0, control leader | 6 + 345 ms | 5 | 0 | 0 | 0 | 158 |
| `kill -9` | 0, control leader | 7 + 447 ms | 8 | 0 | 0 | 0 | 117 |
| `kill -9` | 0 | 7 + 747 ms | 5 | 0 | 0 | 0 | 153 |
| `kill -9` | 1, control leader | 9 + 148 ms | 2 | 0 | 0 | 0 | 133 |
| SIGSTOP | 2 | 1 + 549 ms | 1 | 0 | 0 | 10,000 | 778 |
| SIGSTOP | 0, control leader | 1 + 48 ms | 8 | 1 | 5,256 | 0 | 971 |
| SIGSTOP | 1, control leader | 2 + 747 ms | 5 | 0 | 0 | 0 | 852 |
| SIGSTOP | 4 | 4 + 447 ms | 4 | 1 | 20,234 | 43,778 | 942 |
| SIGSTOP | 0, control leader | 5 + 249 ms | 30 | 0 | 0 | 0 | 299 |
| SIGSTOP | 1, control leader | 6 + 345 ms | 3 | 0 | 0 | 0 | 426 |
| SIGSTOP | 3 | 7 + 147 ms | 8 | 0 | 0 | 0 | 206 |
| SIGSTOP | 1, control leader | 7 + 845 ms | 2 | 0 | 0 | 0 | 774 |
| SIGSTOP | 0, control leader | 8 + 946 ms | 30 | 1 | 26,522 | 0 | 1073 |
| SIGSTOP | 0, control leader | 9 + 644 ms | 5 | 0 | 0 | 0 | 475 |
| Cut off | 1, control leader | 0 + 460 ms | 3 | 0 | 0 | 0 | 512 |
| Cut off | 4 | 1 + 164 ms | 5 | 0 | 0 | 0 | 500 |
| Cut off | 0, control leader | 1 + 868 ms | 2 | 0 | 0 | 0 | 602 |
| Cut off | 3 | 2 + 559 ms | 5 | 0 | 0 | 0 | 403 |
| Cut off | 2 | 3 + 763 ms | 8 | 0 | 0 | 0 | 700 |
| Cut off | 1 | 5 + 65 ms | 30 | 0 | 0 | 0 | 130 |
| Cut off | 1, control leader | 6 + 259 ms | 8 | 0 | 0 | 0 | 455 |
| Cut off | 1, control leader | 7 + 362 ms | 30 | 0 | 0 | 0 | 420 |
| Cut off | 1, control leader | 7 + 966 ms | 4 | 1 | 6,079 | 0 | 918 |
| Cut off | 0 | 8 + 667 ms | 1 | 1 | 9 | 0 | 913 |

## A quick restart

Once servers started in under 1.5 s on a small graph, a rolling restart cost 9 stale ticks instead of 3. Each server came back within the
patience that is meant for overload, and kept its region with nothing loaded or compiled. Overload never closes a port, so a server
that refuses connections now counts as lost at once, however recent the last loss. Three rolling restarts since then cost at most one stale tick each.
