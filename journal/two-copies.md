# Two copies of each result, and no waiting for the past

> **Partly overturned.** A result is now copied before it is delivered: see [copy-first](copy-first.md).

## The problem

A result lived only on the server that computed it. When that was lost, a resumed stream asked for a backfill and waited up to 45 s, with all its later events
behind it. On 40 servers a pause of the control leader for 8 s made 18 ticks stale, some of them 12 s late. A rider needs this second's answer.

Delivery had grown four kinds of round (live, recent, catching up, history) and two ways of collecting, nearly all to decide who waits for what. That code is at commit 55da99f.

## Where the second copy goes

| Option | Verdict |
| --- | --- |
| Nowhere: a lost server's results are `incomplete` | Tried first, and it removed the waiting. But a subscriber that moves has most often just lost its server, and would lose a share of its results with it. |
| The gateway keeps what it delivered | Free, but results with no subscriber have no copy, and gateway and region are often the same server. |
| In the position log | Three synced copies of 7 MB a tick, for data that is worthless in a minute. |
| A different twin for each tick | Spreads the repair, but then any two losses lose something. |
| **The next server that is up** | Built. Two losses cost results only if they are neighbours. |

Only the first was run; the rest were reasoned. The copy leaves just after the replies to the waiting gateways, so it delays nobody. The price is a few milliseconds in which
a delivered result has one copy. A gateway's first request gets no copies, or a healthy tick would carry up to twice the bytes.

One copy at birth is not enough, because a rolling restart loses both within the minute. So each holder knows its twin, and copies again when that is away. Repair was first
paced at 20 parts a second. Three servers restarted 5 s apart then lost the oldest ticks, since the parts pile up on the two survivors. It is now paced by bytes.

## One way to deliver

A stream is a cursor. A batch takes the streams at one tick through one collection, which asks every server that is up and ends when nothing is missing, or nobody has more and the
cutoff has passed. Live and past differ only in the clock. What went with that:

- A region no longer tells its store which tick it has passed. The cutoff says so.
- Reads of scratch files held their part by a count. Now one thread writes, reads and frees in order.
- Streams that are behind had a pool of low priority, which overload starved. Now a batch of theirs starts every 10 ms at most.
- A batch began 50 ms before the close, to be waiting at the regions. It begins at the close, since regions take longer than that to load.
- Results of an unfinished search were encoded for each gateway and never kept, so a reconnect could miss what a subscriber had had. They are stored first.

A past tick with a missing result first waited for every server that was up, since during a repair the slowest may hold the only copy. The fault test then caught a stream held
for 1.4 s by a starting server, which the failure detector gave that long. Now the last one to answer gets 250 ms, and only two or more are awaited until they are found down.

Streams that are behind first had one batch at a time, and a large feed got one tick a batch. After a power cut of 40 busy servers a batch took 100 to 300 ms, and some feeds got nothing
for 75 s, which fits their queuing behind nearer ones. Now eight batches can wait at once, and a stream that has a batch to itself fills it. A stepped test shows this; the power cut was not repeated for it.

A server that woke from a pause could regain its majority between two looks, and then served long-gone subscribers the ticks that they had missed. Now a gap of 2 s between looks ends its streams.

The two packages went from 2,417 lines to 2,123, copies included. We had hoped for 700 fewer.

## Measured

Three servers shared 4 cores of a busy machine, with 200,000 vehicles and 5,000 queries from `bench`. Then `stress resume` opened 15,000 JSON streams, each 58 ticks back. One run each.

| | 55da99f | This design |
| --- | --- | --- |
| Streams at the present after, p50 and p99 | 6.1 s, 10.7 s | 2.7 s, 4.6 s |
| Resumed results that were `incomplete` | 0 | 0 |
| Stale results of `bench` | 0 | 0 |

In both, nearly all of that time went on opening the connections, so the run shows that nothing got slower and little else.

The full size did not go well. Five machines of 4 cores carried 2M vehicles with TLS, and 50,000 streams resumed 58 ticks back, in one run. `bench` shared its 8 cores with all of those clients,
which took 50 s to connect. Its 5,000 queries had 3 late ticks, and its sender fell 14 s behind, so 42% of the run's positions came too late. Of the resumed results 0.7% were `incomplete`, perhaps
from the first tick of 50,000 new queries, and 14 streams broke. We cannot say how much of this was the load machine's. It needs repeating with the subscribers on machines of their own.

With the clean city on five machines of 4 cores, timestamps inside four of the servers gave these means over 24 ticks of one run. Their clocks differed too much to time the hops between them.

| Step | ms |
| --- | --- |
| Packing a region's 10,000 results | 5 to 6 |
| Answering five gateways | 2 to 8 |
| Handing over the copy, after that | 0.4 to 2.5 |
| From the last reply to the last byte of ten feeds | 7 to 16 |

Over half of the last row is decoding each result and encoding it again. A binary frame could be spliced from the stored records; that was not tried.

## Two ways in which a kept result was missed

- Repair looked every 100 ms for a twin that was down. In seed 22806 the twin restarted between two looks, so its half of the copies was never made again.
  Each store now announces a random name, and a new name means an empty store.
- A server that is cut off finds the others down after 350 ms, but holds its lease on the majority for a second. In between it took "nobody who is up has it"
  for "lost". The fault test's `rolled-back-majority` and an outside client both met that. Now most servers must have answered, or else the stream ends with the lease.
  The fault test's checker still excuses such an answer from a server that it knows to be away, and could now be stricter.
