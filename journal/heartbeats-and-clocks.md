# Heartbeats and clocks

> **Partly overturned.** The monotonic clock is no longer trusted, and a silent zone is not waited for: see [slipping-clocks](slipping-clocks.md).

Three things hang on heartbeats. A dead server must be noticed well within a tick. A server without a majority must
refuse work within 2 s. One wrong clock must never close a tick early. And 40 servers have 1,560 ordered pairs.

## Measured

`benchmarks.log.HeartbeatBenchmark`, all servers in one JVM, on a shared machine of 32 virtual cores whose load average
was 77 to 91. That made it a fair test of false alarms. Every server's view was sampled every 20 ms.

| Servers | Beat | Cores a server | False alarms | Worst clock error | All see a closed server down |
| --- | --- | --- | --- | --- | --- |
| 5 | 50 ms | 0.016 | 0 in 10 s | 1 ms | 72 ms |
| 40 | 100 ms | 0.025 | 0 in 15 s | 1 ms | 145 ms |

Five times the messages cost only half as much again, so most of the cost is waking the thread. Except for the next
section, the choices below are reasoned, and `LivenessTest` holds them to it through relays that lose bytes silently.

## Watching four, and asking the rest

On separate machines packets are dear, and 780 of an idle server's 1,200 a second were beats and their TCP acknowledgements.
Beating less often would notice a death later, or leave less margin for a stall. Beats that ride on other messages would
save about a third, and only under load. Instead each server watches four neighbours. When one fades for 200 ms it tells
everybody at once, and each then asks the suspect itself. Nobody is called down on another's word, and the lease is still
each server's own count of round trips.

The same benchmark with 40 servers on 8 cores, one run a row, with eight pauses in each and no false alarm:

| | Packets a second, each | Cores, all | Half see a paused server down | All do |
| --- | --- | --- | --- | --- |
| Every 100 ms to all | 780 | 0.94 | 291 to 307 ms | 356 to 363 ms |
| Neighbours; an echo is overdue after 400 ms | 591 | 1.06 | 268 to 326 ms | 328 to 365 ms |
| **Neighbours; after 800 ms** | 317 | 0.51 | 272 to 306 ms | 324 to 359 ms |

In the first attempt each answer shifted the beats so that the next echo seemed late, and pairs kept asking each other.

## Six neighbours that pass things on

That still cost a beat to every server three times a second, because the lease needs word of a majority and announcements must reach everyone.

| Option | Verdict |
| --- | --- |
| Slower beats to the rest | The lease must end within 2 s, so it saves half at most, and still grows. |
| Beats that ride on other messages | Nothing when idle, and each tick's calls use the other connection. |
| A few hubs that hear everyone | The hubs' cost grows, and they need a failover of their own. |
| **Neighbours 1, k and k² places away pass on a table of ages, and announcements that have changed** | Built. A hundred servers are about six hops across. |

An age is converted with the bounds on the neighbour's clock, and never counts for more than the round trip with it, so neither a pause nor one-way loss can renew a
lease. Verdicts still come only from asking directly. The same benchmark, one run each, at a load average of about 30, with no false alarm:

| Milliseconds of CPU a second, each server | 20 servers | 60 servers |
| --- | --- | --- |
| A beat to all every 300 ms | 12.6 | 17.3 |
| **Six neighbours** | 9.3 | 9.4 |

The price: relayed word is up to 400 ms old, so in a large cluster a stall of 600 ms can cost a server its majority for a moment. A broken link between
servers that are no neighbours is found by the first overdue call, or by a rotation that tries five links a second.

## Overload is not death

Five mechanisms had an opinion on a silent server. `Verdicts` now holds every transition. A fixed allowance cannot serve both a failover within the tick
and a saturated machine, so each server announces its own: three times its longest stall in 10 s, or 0.8 s if its machine's cores stay full. A healthy cluster still gets 350 ms.
On a machine with five times more work than cores, stalls of 350 to 450 ms had got healthy servers called down. The first remedy gave 1.5 s after one full second, and two of three
failovers on a merely busy machine then took that long.

`FailureDetectorTest` runs 3 to 100 detectors on simulated time, and found these:

- Every server that confirmed an accusation told all the others. That was 10,000 messages, and it delayed the accusation of a second server, so the first seemed to have failed alone.
- Of two servers that wake together, the slower one was the only suspect for a moment, and was lost.
- A server that woke from an excused stall had no majority for one round trip, and was lost for that.

On 40 machines, before full cores counted, a few servers were called down during a cold start at full load. Their logs did not say why, so a server now logs its own stalls.

## One-way beats that echo each other

A request and a reply in each direction make four messages a pair. Here each beat carries the send time of the last one
received, as NTP's symmetric mode does, so two messages prove a round trip for both sides. One-way loss stops the echo
advancing, and both ends notice.

## Two clocks for two questions

- **Do I have a majority?** This must err towards no. A round trip counts for one second from when *its beat was sent*, on
  the real monotonic clock, and the comparison is made at each call. A process that wakes from a long pause finds the
  second gone, and the old beats in its socket cannot renew it.
- **Is that peer down?** This must err towards no as well, since a yes moves regions. Silence (350 ms, or 700 ms without a
  new echo) is counted in time that this server was awake: a late timer step counts for at most 50 ms.

The plan was to call a peer down as soon as its connection resets. That blames everyone after one's own pause, because
live peers drop their connections to a silent server. Instead a closed connection is dialled again at once, and only a
refusal counts. For a killed process that comes one round trip later.

TCP doubles its wait after each lost segment, so a connection that sat through a partition can stay silent long after it
heals. After a second without an echo both connections are replaced, and a connection attempt gets 400 ms. Sockets close
without lingering, so that a request which was given up cannot arrive minutes later.

## Time as bounds

The usual estimate puts the peer's reading in the middle of the round trip. A busy or one-sided path then shifts it by half
the delay. Causality gives bounds instead, which delay can loosen but never falsify. Each server keeps the tightest
bounds of the last 2 to 4 s on every peer's *monotonic* clock, and each beat adds the peer's own step from monotonic to
wall time.

The majority's time is an offset from the local monotonic clock. It moves only as far as it must to stay within the
bounds on the median. So a step of the local wall clock is one vote like any other. A plain median fails when three
servers have one down and one wrong, as two clocks have no middle. Their bounds span both, and the time stays where it was.

A server that starts into that situation takes the time from the peer that already knows it. If neither does, both refuse
work and log why until a third clock is heard.

At first it took that time once, however loose the bounds. Its own wrong clock pulled the time to their edge, and nothing pulled it back: with a peer that stalled for 0.7 s,
4 of 48 such starts closed every tick 0.7 s early. Now it waits for bounds within 250 ms, and goes on narrowing them until the clocks themselves agree. Having both
servers follow each other's time was rejected, because the one that is right would move towards the one that is not.

## Member lists

Each beat carries the version of its sender's list, and the list itself if the receiver may lack it. A beat from a peer
with a newer list does not count as a round trip, so a server that starts with an old list cannot use it to reach a
majority of too few. Servers that *all* hold the same old list and reach nobody newer cannot tell. Raft's own quorums
still keep the data safe then.
