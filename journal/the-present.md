# One way to the present

## The problem

On 55da99f a cluster that fell behind stayed behind. On 40 servers a pause of 8 s made 7 to 18 ticks stale, and a minute after a power cut nothing was on time. Ten cities that
started at once were behind for 170 ticks of 180, with half of the cores idle. Reading the driver showed five ways in which it served the past:

- A region loaded every tick, one read each, up to 20 of them. Each read waited for the slowest shard.
- A region that had been keeping up searched a late tick for up to three more closes, and waited at its barrier.
- Shards keyed their paths for each pair of tick and epoch, and remembered two. Regions at three different ticks evicted each other's keys, and so did a new map in mid-epoch.
- Missed ticks were computed again by a second region on every server, which competed with the first.
- A recovery threw away the tick's results and searched for all of them again.

The tag `before-the-present` has all of that.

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

## Not solved

**Probes still grow with the servers:** 98,000 a tick on 40. A split rider's tenth score is kilometres a tick, and downtown regions are smaller than that. A bound from each region's extent would not help, since every region holds
some split paths. The probes would have to go to fewer, larger holders of those paths.

**The handover** at an epoch's turn is still a read that waits for the shards' keys: about 110 ms with 250,000 paths a core, or 200 to 300 ms under a new map. It comes after the results have left and delays none, so it was not moved.

`ControlNews` and `Pauses` were candidates for deletion. Following the control log through Raft would give the leader an appender for each of 100 servers, and `Pauses` keeps a documented promise to clients that name no version. Both stay.
