# One way to the present

## The problem

On 55da99f a cluster that fell behind stayed behind. On 40 servers a pause of 8 s made 7 to 18 ticks stale, and a minute after a power cut nothing was on time. Ten cities that
started at once were behind for 170 ticks of 180, with half of the cores idle. Reading the driver showed five ways in which it served the past:

- A region loaded every tick, one read each, up to 20 of them. Each read waited for the slowest shard.
- A region that had been keeping up searched a late tick for up to three more closes, and waited at its barrier.
- Shards keyed their paths for each pair of tick and epoch, and remembered two. Regions at three different ticks evicted each other's keys, and so did a new map in mid-epoch.
- Missed ticks were computed again by a second region on every server, which competed with the first.
- A recovery threw away the tick's results and searched for all of them again.

Commit 55da99f, tagged `with-drafts-and-backfills`, has all of that.

## Catching up

| Option | Verdict |
| --- | --- |
| Always read whole windows when behind | No new code. But it costs 80 bytes a path and makes every query cold, for being two ticks late. |
| **One reply with a column of points for each missed tick** | Chosen. The engine takes them as ordinary loads with no search between, so it did not change. At 20 ticks the columns weigh as much as whole windows. |
| Drop a read whose tick has become too late, and ask for the newest | A first read that takes over a tick would never end. A read is always finished, and its tick is then passed over. |

A vehicle can end a trip and start another between the two ticks, and would look as if it had stayed. The shard therefore sends any path that was not live throughout as leaving and arriving.

**Keys** now belong to an epoch. The shard sorts its paths at the first tick that it is asked for, and follows trips that start and end from there. A recovery map no longer sorts anything.

**After a restart of all** regions asked at once for whole windows, and got them when the last shard had replayed its log, by then for a tick long gone. They now ask first whether every shard can answer. The
leader leaves the map alone until then, or the first majority to start would take the others' regions.

## The manual clock

It must stay exact through faults, and backfills were how. I considered lowering the published tick, which needs no new state. But the log's retention follows that tick, so a second
rewind could then reach ticks that had expired. The published tick only rises, and a second field says where the regions are.

Going back needs probes and barriers to tell the second pass from the first. A rewind renumbers the map, and versions are ordered by map and then tick, where they were by tick and then map.
That also removed a special case: a region used to hold the next tick's probes in case a recovery took it back.

The price is that new ticks wait while up to 100 old ones are done again. Only a fault causes that, and the manual clock has no deadlines.

## Steps in place of slices

A slice was spread over all cores and ended with its longest search, which was 75% to 90% of its time on flickering traffic. Now each core takes the next step from one queue.

To see what is left I played the city's everyday traffic on 40 regions in one process, as a discrete-event model: two cores a region, each step's measured CPU time, and 0.5 ms a
hop. The three variants took turns by tick, 20 ticks each. Figures are medians.

| Probes | Search ends, ms | Busiest region's work ÷ 2, ms | Mean, ms | Batches of probes |
| --- | --- | --- | --- | --- |
| After the search at home | 84 | 82 | 64 | 40,300 |
| Ahead of it, under the last tick's limit | 87 | 82 | 65 | 7,200 |
| The same, sent every 4 ms and not 31 | 84 | 80 | 64 | 7,200 |

So cores no longer idle: the search ends within 5 ms of the busiest region's own work. I expected probing ahead to shorten the tick, and it does not, because the longest step is only about 15 ms. It stays because the
probes of a whole tick leave together, in a fifth of the messages. Four runs on 4 real servers could not tell the two apart from noise.

## Ordinary riders under overload

Three servers of one core, 300,000 vehicles and 70,000 queries, of which a tenth jump at once. I counted the warm ordinary queries that were given up in the next 35 ticks, of about 2 million. One run each, on a busy host.

| Version | Given up | Where |
| --- | ---: | --- |
| Cheapest first | 99,191 | The tick of the jump, whose riders still ranked as ordinary, and each epoch's first tick, which had had no plan |
| A rider that has leapt ranks as costly at once | 21,746 | Mostly each epoch's first tick |
| All costly riders after all cold ones, and left early before a turn | 13,079 | The same |

The second row already left costly riders early, but too seldom: many shared a rank with cold ordinary queries, and so had to be waited for.

## The handover

On one machine it took 110 ms and delayed nothing, so I left it. On 40 machines it took 170 to 680 ms, and the epoch's first tick had nearly all the stale results. With ten cities it took up to 3.5 s.

I first blamed the keys, and considered lagging them by a tick, which would have widened every probe by a tenth. The order of the replies showed otherwise: the first region had its answer after 170 ms and the last after 720. On 40 regions
170,000 paths change owner at each turn, and each region's 330 from a shard are so sparse that every point was fetched alone, with three checks of its blocks. The same held for every whole window after a restart.

- The windows of all waiting readers are now read in one pass: about 50 ms a shard.
- Keys took 50 to 100 ms on most shards, and up to 840 ms on one starved machine, which all regions waited for. Their larger part, locating the last period's positions, is now done tick by tick.
- Followers that stand by keyed their paths a quarter of a tick after the close, in the middle of the search. They now wait until it is over.

Ten cities on 20 servers of 4 cores went from 50% on time to 100% from the 20th tick. That run had the first of these changes, and also an engine that no longer plans in the handover's tick.

## Forty small servers

The everyday city with mobile delay on 40 machines of 2 cores, one seed, 40 ticks after 60, one run a row. The hosts were shared and got busier: earlier the same machines gave 98.95%, and 99.55% with 55da99f. So only large differences count.

| Version | On time |
| --- | --- |
| Vector classes compiled in the foreground | 87.9%; 89.9% with the third row's changes |
| In the background | 97.5% |
| With the keys added up tick by tick, waits for a core counted as a region's cost, and failed guesses raised by a quarter | 96.1% |
| Without those last two, with raised limits carried over, and searching until five sixths of a tick | 94.0%, and 19,550 results late |

Slow steps took 5 to 10 times their CPU time, mostly on a few shard leaders. That suggested counting the waits, which showed no gain and was dropped. So was the later stop: it left too little time to deliver and to plan.
Carrying a raised limit over was kept on the evidence of the logs alone, in which the same riders failed the same guesses tick after tick.

## Not solved

**On 40 servers one slow machine still costs a few percent of a tick's results,** since most costly riders probe it. The p99 there is near the deadline, and far from the goal of 150 ms.

**Probes still grow with the servers:** 98,000 a tick on 40. A split rider's tenth score is kilometres a tick, and downtown regions are smaller than that. A bound from each region's extent would not help, since every region holds
some split paths. The probes would have to go to fewer, larger holders of those paths.

`ControlNews` and `Pauses` were candidates for deletion. Following the control log through Raft would give the leader an appender for each of 100 servers, and `Pauses` keeps a documented promise to clients that name no version. Both stay.
