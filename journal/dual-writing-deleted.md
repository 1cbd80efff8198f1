# The client no longer writes to two clusters

## The problem

A [move](moving.md) had every sender and backend write to both clusters, and settle their differences. That gave 38 of the project's 222 bugs. Seven of the README's known issues were
left, and all had one cause: two logs decided the same change, and a query's copy did not name its original. Each fix added a case. `FollowedQuery` alone had five rules for guessing which query a copy was.

## Options

| Option | Outcome |
| --- | --- |
| Let a copy name its original | Ends four of the seven. The two clusters still start and end a query at different ticks, and a sender that is not the Java client must still write twice. |
| Keep the calls beside the standby | Nobody gains, and the wrong answers stay within reach. |
| **Delete it, and keep ids and versions in a successor** | Chosen. One change took out 5,567 lines and put in 627. A query is known by its added version, in any cluster of a line. |

`after_tick` went from the API. Entries that have it still apply as they did, so the field stays in the log's format. A phone's token no longer names a cluster, since the version in it means the same in all.

## Finding a tick's owner

To the client a switch is a failover, but for one thing. From the start of tick T until T − 1 closes, both clusters are at work, and each refuses the other's tick.

| Option | Why not |
| --- | --- |
| Treat the refusal as any 503, and suspect the server | By reasoning, not built. For half a second each tick's requests would mark the other tick's servers as suspect. Suspects are probed only every 2 s, so the first new server to succeed would get the whole city. |
| Ask `/v1/log` for the limit | It needs the right `export`, which a sender must not have, and polling. |
| **Guess a range of ticks for each cluster** | Chosen. A refusal names its cluster, so all servers that have ever refused share one guess, and one success turns the load to all of them. |

A wrong guess costs one request. With three servers a side and batches of two ticks in turn, `SwitchTest` allows six refusals for each switch, and the way back needs no more.

## What is lost

A `StandingQuery` that a program builds without its added version was matched by its body. It now names version 0, which only queries from before 0.4.0 have, and gets 404. Guessing was how one rider's stream could pass to another.
