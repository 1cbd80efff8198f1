# What should a rider get while a shard is absent?

A region waited for every shard. So one shard without a leader emptied every list, for as long as it was away: 234 s after one death and one restart, of five servers.
Yet three vehicles in five were still being saved, and a follower is as likely to be among those as any other.

## What is left out, and when

| Option | Verdict |
| --- | --- |
| Leave out any shard that is late for the tick | Not built. Its paths must then be read whole, which makes it late again, so an overload would feed itself. An election would cost more than it did. |
| Drop the whole region when a shard goes or returns | Not built. A cold region costs several ticks at a city's size, just when lists are wanted. |
| **Leave out a shard that has had no leader for 1.2 s, and drop only its paths** | Built. A request already says what is held of each shard, so a return is one shard's first read. |

A region that lacks a shard says so in each probe's answer and on each stored part. Regions need not agree: a result is exact if none that it drew on lacked anything.
`no_path` needs all of them whole. Whether the log itself is whole, after a restore or a new generation, is asked only by the query's own region, once the tick is fixed.
One generation seals a tick, so the answer is the same for every region that has read it.

**A wrong guess:** that a shard with a leader is back. On five processes, every list was empty for two ticks as the two killed servers started again, five seconds before their shards returned.
The others took the restarted server's former claim to lead for a current one, and waited. A region therefore goes on without such a shard until it has sealed the last tick.

Five servers, 5,000 vehicles and 100 queries, with two replicas of two shards killed, on four shared cores: the first tick that closed after the kill had lists for 61 riders, 0.7 s after its close.
The other 39 were in the lost shards. With the wrong guess mended, a second run had one empty tick, which closed 0.2 s after the kill, and was exact from the first tick that both shards took positions for.

## The rider whose own shard is absent

It gets an empty `incomplete` result with `rider_silent_ticks` null. Three ways to do more were reasoned out, and none was built.

| Option | Why not |
| --- | --- |
| Keep its last path, as if it had fallen silent | The rider then stands while its follower drives on. At 10 m/s the follower's mean distance grows by 75 m in half a minute, and parked cars take its place. That is also the exact answer for a silent rider, so it would be no lie, but it soon says less than the last list that the client has. And it needs a second way to read: the dead servers' regions had part of those paths, and a replica serves and keys only sealed ticks. |
| Use the positions that gateways refuse | A refused attempt must never affect a result. |
| Read replicas that cannot prove their disks | They seal nothing and take nothing, so they have only that same last path. |

Its list returns with the shard's next generation, which has the rider from its first tick.

## Silence

With no control leader, streams stayed open and said nothing, and `/readyz` was 200. `Standstill` makes a server unready after 5 s with no new tick, no shard's leader, or no answer from most stores.
A stream ends only when it has had every tick that there is, so a subscriber can still fetch what it missed. With two of three servers killed and one restarted, the survivor was unready 7 s later.
The price: a load balancer stops sending positions after those seconds, though the lease would let them be saved for 30 ticks.
