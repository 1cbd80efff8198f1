# Moving paths without making a result late

> Followers do not work out keys any more, but [copy them](keys-on-every-replica.md). A recovery lets [own results go first](own-results-first.md). Joiners and heirs get [shares by time](shares-by-time.md).

This overturns the handover in [handoff.md](handoff.md), the keys and the joining in [forty-regions.md](forty-regions.md), and the timing of maps in [partitioning.md](partitioning.md).

## The problem

When a crowded district reported one wrong place, balancing itself made results stale. On 40 separate machines of 2 cores, c06c42b had 96.9% on time, and on five with one lost 88.2%. A new map moved up to
590,000 paths in one pause, and the server that returned stood idle for almost a minute.

We expected the load to be the trouble. A trace of the city on 40 regions, stepped in one process, showed a second and larger one. Cells are CPU milliseconds of the busiest region, on one thread.

| Tick | Paths moved | In the pause before it | After its close | After the next close |
| ---: | ---: | ---: | ---: | ---: |
| 80, before the spot | 122,000 | 314 | 265 | 193 |
| 90 | 177,000 | 340 | 780 | 229 |
| 100 | 353,000 | 668 | 826 | 256 |

The first tick under a new map was three times as dear as the second, with every path loaded. A region warmed the queries that it gained, but not the probes that it would get, and a moved costly query had lost its limit.

## Knowing the owners early

A path's key was its mean over the 50 ticks up to the epoch, so nobody knew who would own it until the last pause. Keys now cover 48 ticks and end four before an epoch of 8. A query's square grows by 4%. In return:

| Pause after tick | What happens, for an epoch that starts at 8 |
| --- | --- |
| 3 | The keys are known. Regions report their cost at the paths' exact next places, and a map is drawn. |
| 4, 5, 6 | Each region fetches its coming paths from a third of the shards, and holds them beside its own. |
| 7 | It warms the queries that it gains, and the probes that it has had notice of. |
| With tick 8's read | The old owner drops the paths. |

- **Holding too much is harmless.** A fetched path has a true score, so it can only improve a search, and a merge drops repeats. Only the owner answers a rider's queries. So a fetch that is late, lost or for the wrong map costs
  only time, and the next tick never waits for one.
- **Shards take turns, not paths.** A quarter of a shard's arrivals cost nearly as much to read as all of them, since the same 60 columns are passed over. By turns each shard is still asked once for each move, so there are no more messages.
- **Notices.** In tick 7 a costly query sends its probe, with its exact k-th score, to each region that will be new to it. Nobody answers. Its next owner takes the limit from it.

On 40 regions with half of the city, the busiest region's first tick under a new map then took 64 ms against 48 for the second. The engine changed in the same hour, so only that ratio compares with the table above.

Not built: fetching with the ticks' own reads, which saves a message but puts the bytes before the results; and taking paths from the old owner, which would make a move depend on a server that may be dead.

## The roofline of a path

A path is 60 codes of 5 bytes, one in each of 60 columns, in an order that has nothing to do with place. If one path in five moves, every cache line of those columns is read: 1,500 bytes a path, or 0.15 µs at 10 GB/s.
Gathering, coding and decoding are three passes over 60 points at about 1.5 ns, and storing is 480 bytes. That is **0.5 µs**, before the engine indexes it. With one path in 25 the columns alone take 0.75 µs.

`MoveBenchmark`, the everyday city on five regions and shards, side by side on a machine whose 32 threads were all busy. Ranges are over two losses.

| Nanoseconds of CPU | Before | After |
| --- | ---: | ---: |
| Reading a lost region's path at its shard | 2,640–3,110 | 1,880–2,710 |
| Decoding it | 360–390 | 250–300 |
| Loading it, with the decoding, before the search can start | 5,310–5,860 | 2,020–2,090 |
| A new leader's keys, for each vehicle | 2,170–2,230 | 1,380–1,530 |
| Serving a tick, for each vehicle, while results wait | 36 | 28 |
| Keys and handovers, for each vehicle and tick | 55, of which 35 ran beside the searches | 56, all in pauses |

So a moved path takes about 4 µs where it took 8.5, and **the aim of 1 µs is missed**. Most of the gain in loading is the engine's, which now leaves part of its indexing to the next pause. One shard alone, at the best of 12 runs, reads
a path in 1.0 µs where it took 1.5. What remains is flat: a third is copying and checking blocks, and the rest is scalar work of 3 to 4 ns a point. We stopped there, since only a recovery now waits for it.

- Each arrival was found by a binary search in the shard's encoded windows, and copied with a miss of its own. Now its rank is a count of bits, and 64 are fetched at once.
- Keys were added up tick by tick, with a miss in the table of edges for every position. A period's 8 points lie on one or two edges, so they are now located together, once an epoch, and not while results wait.
- **Wrong guess: masks in place of branches.** A change of edge cannot be predicted, so we coded paths without a branch. Decoding went from 207 ns to 310, as each point then waited for the last through 15 instructions. The same bytes with a branch take 160.
- Copying and checking a scratch block in one loop gained between nothing and a quarter in four runs, and gathering a tick's codes in three loops about a sixth. Both are near this machine's noise.

## Under load

On 40 machines near their limit, searches ended 500 to 750 ms after the close. A fetch that started then took the whole pause and was dropped, so the move fell on the tick that needed it: 221,000 paths, and 79% on time.
A fetch now starts a third of a tick after the close at the latest, and the leader has its keys from the pause before.

When a zone returned, 2.6 whole ticks were lost. By reading, its servers' 40-tick-old requests arrived at last, and made every shard key old epochs in the lane of the live reads. A shard now refuses a read that is 20 ticks
behind the others', and a server that has been away waits for the current map. Neither change has been measured alone.

## A new leader's keys

A shard's new leader keys every path before it can answer, and on five servers no follower kept keys. A follower now starts when its leader is a seventh of a tick overdue with a seal, or is leaving. That is 200 ms before
the leader counts as lost. Keeping all followers keyed would cost about 0.1 core-seconds a tick for each city, and was not needed.

## The balancer

| What went wrong | Cause | Now |
| --- | --- | --- |
| A returned server stayed nearly empty | It was taken to be four times as slow, and a small region's timing was not trusted, so that was never unlearnt | It gets 0.6 of a share once its empty region keeps up, and the rest with the next map |
| An overloaded server was given more | Queries that it had no time for cost nothing in its report | They count at their last measured cost |
| Relieving a spot moved 200,000 cheap paths | Only the ends of a range could be given away | Any part can, and the price of a move is the work to load it. A part that the taker holds already is free. |
| One map was more than a server could load | Nothing limited it | A server gets what fits in its spare time over three pauses |
| A recovery undid a planned map in haste | It started from the newest map, not the one in force | It starts from the one in force |
| Heirs of a suburb took longest | They got equal cost | They get equal work to load |

## Five servers and a crash

The city on 5 × 4, pinned on one quiet machine. Cells are ticks' worth of results lost. The engine changed between the runs too.

| Build | At the crash | At the return |
| --- | --- | --- |
| Planned moves, but followers not keyed | 1.03 | 0.04. It had an equal share 14 ticks after its process started. |
| All of this entry | 0.38, 0.11 and 0.31 | None, three times |

The first run then lost another server at the peak of a wrong place. That cost 2.2 ticks' worth, spread over 42 ticks in which the other four had no spare cores.

## Overload

Three servers of one core each, on a shared machine, with 300,000 everyday vehicles. Matching got about half of each core. With 30,000 queries, a little more than fits, ordinary riders were 99.997% on time and costly ones 95.8%.
With 65,000 they were 88.3% and 41.3%, so the aim of 99% at twice the load is missed. We have not traced why. Positions were saved in both runs, but for 17,000 in the second one's start.

`bench --surge 100000` did not overload five servers of four cores. Its queries repeated riders with the same k, and those share one search, so it now varies k.
