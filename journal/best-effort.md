# What should a rider get while a shard is absent?

A region waited for every shard. So one shard without a leader emptied every list, for as long as it was away: 234 s after one death and one restart, of five servers.
Yet three vehicles in five were still being saved, and a follower is as likely to be among those as any other.

## What is left out, and when

| Option | Verdict |
| --- | --- |
| Leave out any shard that is late for the tick | Not built. Its paths must then be read whole, which makes it late again, so an overload would feed itself. An election would cost more than it did. |
| Drop the whole region when a shard goes or returns | Not built. A cold region costs several ticks at a city's size, just when lists are wanted. |
| **Leave out a shard that has had no leader for 1.2 s, and keep the others' paths** | Built. A request already says what is held of each shard, so a return is one shard's first read. |

A region that lacks a shard says so in each probe's answer and on each stored part. Regions need not agree: a result is exact if none that it drew on lacked anything.
`no_path` needs all of them whole. Whether the log itself is whole, after a restore or a new generation, is asked only by the query's own region, once the tick is fixed.
One generation seals a tick, so the answer is the same for every region that has read it.

**A wrong guess:** that a shard with a leader is back. On five processes, every list was empty for two ticks as the two killed servers started again, five seconds before their shards returned.
The others took the restarted server's former claim to lead for a current one, and waited. A region therefore goes on without such a shard until it has sealed the last tick.

Five servers, 5,000 vehicles and 100 queries, with two replicas of two shards killed, on four shared cores: the first tick that closed after the kill had lists for 61 riders, 0.7 s after its close.
The other 39 were in the lost shards. With the wrong guess mended, a second run had one empty tick, which closed 0.2 s after the kill, and was exact from the first tick that both shards took positions for.

## The rider whose own shard is absent

At first it got an empty list until the shard's next generation, about 30 s later, although its region had held its path a moment before.

| Option | Verdict |
| --- | --- |
| **Keep the shard's paths where they are, as vehicles that have fallen silent** | Built: `Orphans`. The shard saves nothing meanwhile, so within one region this is the exact answer over what it had sealed. |
| Keep only the riders' paths | A follower in the same shard would vanish from the list. Kept, it stands still where its rider does. |
| Read the last paths from a replica, so that they can move between regions | It would also serve the riders of dead servers' regions. But it needs a second way to read, since a replica keys only sealed ticks, and may not be able to prove its disk. |
| Use the positions that gateways refuse | A refused attempt must never affect a result. |

Only the first was built. Such paths cannot move, so their holder answers for their riders whoever owns their keys, and another rider's probe may miss them. They go after a window, or with the load that has their shard again.
So a region that holds one always lacks a shard, and the old rule keeps it out of every exact result. Two regions can hold one vehicle with different scores for a tick, so a merge that is not whole drops the worse entry.

The list fades: at 10 m/s a follower in another shard gains 75 m of mean distance in half a minute. `rider_silent_ticks` says so. It counts from the last tick that was read, so it can be too high, but never too low.
A rider whose region died with its shard [was served later](bugs/results/empty-list-without-shard-and-region.md).

## Silence

With no control leader, streams stayed open and said nothing, and `/readyz` was 200. `Standstill` makes a server unready after 5 s with no new tick, no shard's leader, or no answer from most stores.
A stream ends only when it has had every tick that there is, so a subscriber can still fetch what it missed. With two of three servers killed and one restarted, the survivor was unready 7 s later.
The price: a load balancer stops sending positions after those seconds, though the lease would let them be saved for 30 ticks.
