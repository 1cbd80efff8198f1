# Saving through a fault

## The problem

On 40 machines, with one shard of 13 cut off for 10 s, 45% of all positions were refused through our client, and over 95% through a sender that
obeys `/readyz`. Losing one leader cost that sender 1.3M positions. There were four causes.

1. Readiness needed every shard to have a leader, so every server left the load balancer at once.
2. Every request has positions for every shard, and a reply waited 2.4 s for the missing one. The senders' connections were all taken.
3. A relay could be any follower, so pausing a server that led nothing made positions late.
4. A position was in time if it reached its *leader* before the close, and a new leader sealed at once.

## Fixed rounds

Relays, a guess at senders' lag and adaptive batching were about 450 lines, and are in 55da99f. Now a gateway holds requests until the round ends
and calls each shard's leader, one call a shard, so that no shard shares another's fate. By count that is 5,200 calls a second on 40 servers with
13 shards, where relays made 1,500. A lone request now waits 50 ms on average, and a pool under the documented size falls behind.

## Through an election

| Option | Verdict |
| --- | --- |
| Answer `unknown` for an overdue shard, and go on trying | Frees connections, but a slow sync would then show as a fault. Not built. |
| Replicas hold positions until one of them leads | Gateways notice the loss no sooner than the followers do, so it needs a grace as well. Not built. |
| The new leader waits 150 ms for its announcement to spread | Built first. The seal came over 500 ms after the close, and `ReadingTest` failed. |
| **Gateways try the replicas in turn, and the new leader waits 50 ms** | Built. Only what reached a gateway before the close gets in. |

The client had a share in it. Its 128 lanes were all waiting 130 ms into an election, and whatever came next missed its close in every shard.
It now has 256, and beyond half of them a bundle waits 20 ms for company, so they last about a second.

Seven servers on five cores, 300,000 vehicles in two shards, mobile delay, one run: pausing a leader for 8 s at 50, 200, 350 and 600 ms before a
close made one tick stale in all, and none at a return. Of 38M positions 2,853 were late. Those are requests on their way to the paused server itself. The client copies a request after 200 ms of
silence, but in an election every server is silent, so it had none to copy to. It now asks each silent one for `/healthz`. What is sent in a
tick's last 250 ms to a server that fails just then is still late. Sending all such requests to two servers would save them, at about 7% more
load all day, and was not built.

## The client made an election worse

On 40 machines a lost leader still cost 3% to 18% of a tick, though its shard has 8%. The client suspected each silent server *before* asking it, so new
requests and copies of old ones crowded onto the few that were not yet suspect, and waited for their 16 connections. It now asks first, and suspects only a
server that does not answer. While no server replies it also doubles its lanes, which then last two seconds of an election, not 0.7. Three leaders were then paused for 8 s each, at different points of the
tick, and no position was refused. We changed both at once, and found the cause by reading the code, not by a trace.

A fixed pool still waits for a round. Ending a round when all of a gateway's connections are waiting would not do: a sender that opens connections as it needs
them would settle on one, and end a round with every request.

## Through a collector's pause

Under too much matching, on two servers of two cores, no server was suspected, but 0.04% of positions were late. Collector pauses of 30 to 160 ms fell
across closes, and the seal's timer then ran before the sockets were read. A leader that notices a close over 10 ms late now waits 10 ms more. A
*gateway* that pauses then still loses what it holds: waiting for all gateways would put the slowest server into every tick's latency.

## A shard that is down

A gateway gives up at once if fewer than two of the shard's voters are up, or if its attempts have failed for 1.2 s already. The second rule covers
every other cause, such as replicas that are replaying their logs. With two replicas of one shard of ten paused for 8 s, on ten servers of one host,
9% to 11% of that time's positions were refused, and results were whole two ticks after. Readiness remembers that each of the server's own replicas has caught up once.

## One full disk

The rule was to refuse when a shard had a short disk that it could not leave, which on three servers refused 83% of positions. A dead server
refuses none. So a disk that the shard can do without is left to fill, and gives up the lead first, as a leader whose disk fails is replaced
only by Ratis's slow timer. `tailwatch faults --servers 3 --vehicles 20000 --faults full-disk:shard`, which fills it at once, refused 0.9% over 35 s.
