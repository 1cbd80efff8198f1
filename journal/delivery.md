# Delivering results without letting one subscriber cost another

> **Partly overturned.** No stream waits for a backfill now: see [two-copies](two-copies.md).

## The problem

Under [the first design](streams.md) each stream claimed up to 64 ticks ahead, on its connection's event loop, and nothing bounded the sum.
Tests from outside, and reading the code, showed what that cost:

- 9,000 phones that resumed 58 ticks back cost other users about a tick of positions, and 1,500 resumed feeds that read nothing cost 227,000.
- A round took the greatest patience of its claims, so a live stream that shared one with a resume could wait 45 s for a backfill.
- 1,700 stalled uploads filled the request budget for a minute at a time.
- Regions kept 105 ticks of results on the heap, whatever their size. 200,000 queries with k = 100 killed servers with 1.5 GB.
- A tick's path ran over three pools, virtual threads, the event loops and their timers, so none of it could be replayed from a seed.

## A stream is in one place

A stream now has one next tick and one state: waiting, in a round, writing or resting. One loop owns them all. Streams whose tick is before its
cutoff go at once. All the others share one round at a time, of about 64,000 matches, and the next starts when its writes have begun. A stream
that is writing is in no round, so one that reads nothing costs one write.

Three choices that were reasoned, not measured:

- **A round never waits for a backfill.** It would hold the only place for 45 s. A stream takes the ticks before its first gap, rests 250 ms and looks again.
- **The nearest to the present goes first.** In order of arrival, a stream that slipped by one tick would wait behind 50,000 that are a minute back.
  The price is that of two streams that ask for billions of ticks, only the newer moves.
- **A stream that fell behind does not wait at all.** A first draft gave it one tick's patience, as before. With no claims ahead, that wait ends
  just as the next tick's cutoff passes, so under a lasting gap it would have been late for ever.

A resume that finds results which were given up is caught between two promises: real results for 60 ticks back, and every event by its deadline
under overload. We first let it go on if the region had given some up in each of its last ten ticks. That took an outage for overload, then a
slow network, and in the simulation true overloads of 12 and 36 s still broke the first promise. The rule went: a resume waits, up to 45 s after its last event.

## What 50,000 resumes really cost

Five servers with TLS, each told that it has two cores, carried 200,000 vehicles and 5,000 queries from `bench`. Then 50,000 JSON streams, one a query,
each resumed 58 ticks back, as fast as five client processes could connect: 18 to 33 s for all, and over 55 s at loads above 100. Everything shared one 32-core machine with other work, at the
load average shown. One run each, at different loads, so they do not show how much of the last row is the design's and how much the quiet machine's.

| Connections accepted | Stream writes | Load | Positions late, of about 20M | Stale results of `bench` |
| --- | --- | --- | --- | --- |
| As they come | all at once | 43 | 48,000 | 0 |
| 16 for each turn of the event loops | all at once | 41 | 148,000 | 0 |
| 128 a turn | all at once | 31 | 8,000 | 0 |
| 128 a turn | in turns with reading | 166 | 52,439 | 8% |
| The same | | 137 | 26,000 | 1.4% |
| The same | | 18 | 0 | 0 |

At loads under 50 every stream got every tick in order and none incomplete, and the median one caught up within 0.6 s
of opening (2 s without pacing). Above 100 the clients did not finish, and some of their live results were stale. The catching up was the small part: its workers took 8% of a server's CPU. The event loops took 36%, mostly for
handshakes and for a write to each stream in each tick.

We expected that accepting fewer connections at a time would protect senders. At 16 it tripled the harm: a sender that opens one more connection
waits in the kernel behind the whole crowd, for up to 5 s. Nothing tells it from a subscriber before its handshake, so a sender should keep its
connections open. Netty also runs queued tasks for up to a second before it reads a socket again, so a tick's 10,000 writes stood in front of all requests. `WriteTurns` breaks that up.

The JDK's TLS client was too slow to make this load: over half of its handshakes ran into the server's limit of 10 s. `stress resume` now makes 256 at a time, and
the runs above used a script on OpenSSL.

## Subscribers and uploads that stall

A write is copied out 64 kB at a time, so a stalled stream pins one slice and a share of an event. `TCP_NOTSENT_LOWAT` keeps the kernel from taking
megabytes for it. An upload keeps its share of the request budget only until a newer request needs it, which replaced the timeout.

On the same cluster, 1,500 JSON feeds of 1,000 queries resumed 30 ticks back on one server and read nothing, and then 1,700 uploads stalled on another. At a load
average of 150, `bench` had every position accepted and every result on time. After 15 s, 1,286 of the streams had been closed and the rest held 46 MB.
A second run was alike. The first showed that closing through the TLS handler waits 3 s and logs a warning for each stream, so a stalled one is now closed beneath it.
The earlier release, at a load of 93, lost its majority on that server and ended 1,236 of the streams for that, but its `bench` was unharmed after its warm-up too.

Answering a 429 slowly was to go too. Charging a refused request to the budget for a second instead would have shut out large batches from good senders, so the
delay stayed, as one rule for every route.

## Kept results

The city's results are about 140 bytes a query and tick, or 740 MB over 105 ticks.

| Option | Why not |
| --- | --- |
| Code each tick against the one before | Perhaps a quarter of the size, but still unbounded, and reading one tick means decoding a chain |
| Keep a fixed amount, and compute the rest again | Most resumes would start a backfill, the dearest thing that a cluster does |
| A file for each tick | Built first. A file could vanish under a reader, which must then not report its riders absent |
| The log's scratch files, then computing again (chosen) | |

The heap holds 16 MiB, or the two newest searches' results if those are larger.

## A wrong guess about large clusters

Every gateway sends its whole list of ids to every region, and we took that for the cost that grows with a cluster. It does not: over all gateways a region
reads each wanted id once, whatever their number. In profiles of the city on separate machines, all of collecting and delivering was 3.2% of the CPU on 5 servers and 2.4% on 40
before this rewrite. So the lists stayed, and asking by feed or by a rider's last region was not built. What went was waking up: a poll every 15 ms, two changes of
thread for each request, and a second request to each region in any tick that took over 100 ms. The two loops now take 5.7 ms a tick on each of 5 servers, and 5.3 on each of 40.
A gateway still sends one request to each region, and 100 servers were not run.

HTTP and TLS for positions are the larger part, at 15% on 5 servers and 7% on 40. No frame of them is above 2%: the largest are waking the log's loop and
the cache miss that checks each edge.

## Formats

`silent_ticks` could have gone at the end of the binary frame, where a reader that trusts the frame's length would skip it. One that reads
numbers until it has a frame's worth would not, so the released media type keeps its bytes and `.v2` has the rest.

A feed passes from one query to the next with the same id without a break, and so can a bare `?from=`. Putting the rider into every result would tell
them, for 9 bytes each. `started` does it in the one event where it matters.
