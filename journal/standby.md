# A standby, and one log that decides the switch

**Since overturned in part:** [force is deleted](no-force.md).

## The problem

A new map, release or site took [writing to two clusters](dual-writing-deleted.md): two logs decided each change, and every sender had to settle their differences.
A lost site could not be survived at all. The new cluster should follow the old one's sealed log, and no tick may ever have two owners.

## What was built

- Each server of the standby reads some of the old shards, and saves them through its own log. Its clock closes no tick that has not been copied.
- Its control leader copies the queries twice a tick, and commits `Copied` when every shard's part of a tick is in.
- The old cluster commits `Limit(T)` beyond its [lease](lease.md), so no view, however old, lets a shard take T.
- Two ticks before the handover a whole standby has it commit `Confirm`. The entry that fixes T − 1 then hands over, or else drops the limit.
- The standby commits `TakeOver` when a file of queries says "handed over, to you". That file has every change.

## Options

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| Who settles the limit? | The log itself, in `Tenure.reaching` | `HandOver` and `Revoke` entries from a leader that remembers the standby's last report | A new leader would remember nothing, and revoke for no reason. A confirmation is void two ticks after T, so an outage does not end in a handover to a standby that has died meanwhile. |
| Who drives a switch? | One order to the standby, repeated | A command that talks to both clusters | The command has no state, so killing it needs no case. The simulation runs the same code. |
| How do changes of queries come? | A poll twice a tick, and every 20 ms once the handover is due | A long poll | A tick's queries are fixed 1.5 ticks before its close, so only the handover is in a hurry. |
| Who may save in a tick? | The shard's leader lets in either copies or clients, by its own view | The gateway's check alone | On the way back, a gateway with an old view would have a follower acknowledge a client's position. |
| How long to wait for T − 1? | [Until an operator ends it](bugs/standby/successor-lacks-earlier-ticks.md) | Two ticks, or 5 s | Waiting costs the ticks of the wait. Giving up costs 118. |
| A tick before T that the successor cannot tell | `expired`; its results `incomplete` | 503, or relays | Behind a load balancer that has dropped the old cluster, a sender or subscriber would be stuck on the past and lose the present. Relays were not built, since a switch met its goal without them. |
| Deadlines while following | The schedule's | Counted from its own seals | With a lag of a tenth of a tick, every tick is searched anyway. |

## Figures

Nanjing, three servers in each cluster, 700 MB heaps, and all six with the load on five cores. Ticks of 1 s. The everyday city was not tried.

| Run | Lag | Cost |
| --- | --- | --- |
| `bench`, 50,000 vehicles and 550 queries, 6 shards to 4 and back | 97 ms | No position of 5,000,000 and no result of 55,000; 490 samples equal the oracle |
| 50,000 vehicles, 500 queries, W = 60, to a map with 43% of its lengths changed. A standby server killed and restarted, and `switch` killed after the limit. | Median 55 ms, p90 131 ms | No stale result; 200 samples on each side equal that side's oracle. 0.4% of the positions were `late`; I did not record when |
| The same through a proxy with a round trip of 30 ms, to W = 20 and a close delay of 300 ms | Median 101 ms, p90 145 ms; 714 ms at the kill | No stale result and no late position; samples as above |
| Plain HTTP through the manual's nginx without TLS, five senders that never repeat and five streams | | At most 2 positions a sender, while nginx still counted the standby as failed; no result |
| `--force` at once after killing the old servers, through that proxy, W = 5 | About 140 ms | It took 2.8 s. Of 20,000 vehicles, 1.9 ticks of positions were refused or left in doubt, and 14 ticks of results were incomplete. |

In the simulation, seeds 0 to 1999 made 2,599 switches under 8,483 faults, in 10 minutes on five cores. 31 limits were dropped, and in 70 runs a successor lacked recent ticks. One seed failed, for a
cause given below. Both clusters there have one map, window and close delay, and no switch is forced. A run whose successor lacks recent ticks is not checked for the reasons given to positions.

## Behind nginx

`pinned.py --balancer` runs the manual's configuration with TLS. One run a row: two servers in each cluster, 2,000 vehicles, one attempt a batch, and 20 subscribers that reconnect after 3 s.

| Configuration | Positions lost | Results lost by each subscriber |
| --- | --- | --- |
| As it was: the standby counts as failed for up to 3 s after its last 503, so for a while no server is left | 0.76 ticks' worth | 2 |
| With no server left, a write goes to the group that counts no failures | None | 2 |

The price is that while a whole cluster answers 503, a body goes to up to eight servers. Streams had three tries, and six of 20 needed all three with only two servers to get past. They have eight.

## What went wrong

- **A wrong `exact`, found by reading.** `TakeOver` fixes T − 1 before the last copies are in. If they are given up, a shard with the newer view seals them while a region still has the old `knownFrom`. A region now waits until its own view has settled the copy.
- **A change in the past** (seed 255). After an outage of the old cluster, the change that happened to fix T − 1 took effect there, two ticks before it was made. It is now refused, and goes to the successor.
- **An event before its close** (seed 499). It needs no standby: after a clock had leapt by under a second, a feed without queries got its event 312 ms early. No event is begun while the clock may be ahead.
- **The simulated load balancer** passed a request on after its client had hung up (seed 78), which revived a query. That was the model's fault.
- I expected the successor to keep promise 3 for the last 60 ticks. It has only the results that it computed itself, so that holds only on the same map and window, and for the ticks since it became whole.
- **`incident` refused rides across a takeover that was 2 s late**, and across any to a much shorter close delay. The held ticks were sealed at once, which marks them as leapt over. Excusing every leap from a first tick
  would hide a rollback to before the takeover, so a leader that has led since then seals them one by one.
- **[Two owners after force](bugs/standby/two-owners-after-force.md).**
