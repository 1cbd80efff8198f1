# A crowd of connections, without a rate

> **Partly overturned.** Handshakes now take turns by time: see [a-lost-servers-streams](a-lost-servers-streams.md).

[A crowd of resumes](a-crowd-of-resumes.md) admitted 200 connections a second for each core, a tenth of that while a tick was on its way, and let known addresses go first. Past ticks had a rate of the same kind.

- A load balancer gives everyone one address. While 6,000 subscribers connected through one, no position was saved, and `/healthz` took 20 s.
- With no crowd at all, 450 requests a second on new connections were 63% late.
- On a server that was cut off a tick never finished, so the slow rate stayed, and a refusal took up to 21 s.
- After an outage the present was late, so feeds took 40 s to catch up.
- With `ulimit -n 1024`, 520 idle connections shut everybody out for ten minutes.

The rates are gone, and nothing asks whether the server is busy.

## Connections

Nothing tells a sender from a subscriber before the handshake. So handshakes go as fast as they can, and what comes after them yields.

| Rule | Why |
| --- | --- |
| An event loop gets 32 new connections in a turn, or 256 without TLS | Open connections wait about 10 ms at most |
| The newest goes first, and addresses take turns | Whoever comes after a crowd does not wait for it |
| Opening a stream, and writing what is already late, get an eighth of a turn | They are dear, and known by then to be able to wait |
| At the limit, the connection that has been idle longest is closed | The newcomer waits in the kernel meanwhile, and is not turned away |

Each run below had 10,000 subscribers resume on one of three servers that were told of four cores, while a sender made 100 connections a second from the same address.
Everything shared a machine that had 25 to 95 busy threads for its 32 cores. nginx had four workers. Positions on open connections, and 500 other queries, were on time in all of them.

| Way in | Build | Late positions | Slowest `/healthz`, s | All open after, s |
| --- | --- | --- | --- | --- |
| Straight, with TLS | Two event loops, and late writes had a whole turn | 51 | 1.4 | 3.8 |
| | Four, and an eighth | 0 | 0.4 | 4.1 |
| | The same, 58 ticks back | 0 | 0.2 | 5.9 |
| | The same, on a server that had just started | 13; 26 beside a benchmark | 1.6; 2.5 | 7.2; over 16 |
| nginx with its defaults, no TLS | 16 connections in a turn | 53 | 3.6 | 5.0 |
| | 256 | 0 | 0.3 | 2.9 |
| nginx, with TLS to the server | No limit in nginx | 417 to 594 | 5.2 to 7.2 | 6 to 9 |
| | [nginx opens 1,000 streams a second](../docs/load-balancer.md) | 0, 0, 0 | 0.6, 0.3, 0.3 | 16, 11, 13 |
| | The same nginx, and the old rates (c06c42b) | 15 got 504 | 0.2 | Never: 6,056 got 502 |

We took the failures through nginx for the server's. But by nginx's own log 99% of the senders had their connection to the server within 0.2 s in one run, while they waited 5 s in all.
Its workers were full, with a millisecond or two for each handshake. A port of their own for senders changed nothing, since their events queue behind the crowd's in the same worker.

**What remains.** A sender that arrives in the very second of a crowd, from the same address and with TLS, can be buried under the rest of it. That is the late positions on the new server. One that keeps a connection open is not affected.

## Past ticks

They first went to workers of low priority. The simulation's overload test then held a single resume up for 1.8 s. They now have one worker, which rests for as long as it has worked.
In the runs above a stream was at the present about as soon as it was open, also from 58 ticks back.

A tick that nobody computed used to cost a request to every server, in batches of at most 6,500 results. Now each reply says where the store's next results begin, and the ticks before the earliest of those are
written without asking. In the stepped test, with replies that take 150 ms, a feed of 20,000 passes 30 such ticks in under a second, and asks three times at most.

Three real servers were killed together for 20 s, twice. A feed of 10,000 queries that resumed from before the cut had its first exact result in the same tick as one that began at the present.
With two of the three paused, the third refused from 1 s on, and answered each of 125 new connections a second within 0.9 s.
