# The gateway and its streams

> **Overturned.** This design was replaced; the findings on clients hold: see [delivery](delivery.md).

Unless it says otherwise, a figure is from one gateway over in-memory fakes of the cluster, limited to 4 processors, with its
clients in the same JVM on loopback. CPU is thread time of the gateway's own threads. The machine (AMD EPYC, 32 cores) had a load
average of 28 to 82 from other work, so wall times are pessimistic and cache misses dear.

## The first design: claims and a pump

[delivery.md](delivery.md) says what replaced it, and why.

A collect asks every region, so its count matters more than its size. The first plan had two parts: a pump for live streams, and a
loop for each stream that is behind, with a hand-over between them. The hand-over is just where a tick would be skipped or sent
twice, so it was never built. Instead every stream keeps a queue of *claims* on its next ticks, and the pump groups the claims on a
tick into a *round*. A live stream claims two ticks ahead, so it is in the round that starts 200 ms before the close. Later claims
form further rounds. A stream never knows whether it is live, and its order is that of its own queue.

| Subscribers | Collects a tick | CPU ms a tick | Results ready to last receipt, median / worst ms | MB a tick |
| --- | --- | --- | --- | --- |
| 50 JSON feeds of 1,000 | 1 | 102, 115 | 35 / 102, 23 / 62 | 22.9 |
| 50 binary feeds of 1,000 | 1 | 39, 46 | 14 / 20, 14 / 28 | 3.4 |
| 9,000 single-query streams | 1 | 417, 433, 352 | 163 / 246, 190 / 239, 224 / 371 | 4.5 |

A profile of the single streams put the housekeeping sweep, ten visits a second to each stream, at the top of the Java frames.
Streams with slow keep-alives are now visited once a second; the third run is after that. It saved less than the profile suggested.
A request with one position costs about as much as a single event (50 µs), so the rest is probably the socket write.

A round for a past tick waits until claims pause for 3 ms, or 50 ms in all. For 5,000 streams that reconnect at once, 5 ticks behind:

| | Collects | Until all have caught up, warm |
| --- | --- | --- |
| Start each round at once | 629 to 1,013 | 0.7 s |
| Gather claims | 40 to 90; 203 to 296 in one run that was starved of CPU | 0.5 to 0.8 s; 2.0 to 2.3 s in that run |

The price of sharing: one missing query holds all of a gateway's live streams until the cutoff, 100 ms before the deadline. Feeds
fit in that time. Thousands of single streams on one gateway do not, and the later ones then go out `late`.

`?from=0` on the wall clock asks for 1.8 billion events. Ticks too old for results have their own thread, which rests three times
as long as it works. Such a stream got 1,129 events a second for 0.27 cores in all.

On three real servers with 3,000 single streams, `kill -9` of their gateway and a reconnect 3 s later skipped and repeated nothing,
and every resumed result was real. Killing a second server ended all the streams within 1.35 s (two runs). In both runs the cold
cluster was stale at first: for at least 8 ticks in one, and in 3 of the first 5 in the other, where a server used up to 11
CPU-seconds on a tick.

## Ten thousand streams in one client

`bench --streams 10000 --churn 1000 --batch 65536` had a p99 of 664 ms, and we suspected the gateway. Its `tailwatch_delivery` histogram
cleared it: with three servers on 6 cores and `bench` on 4 others, 99.8% of events were written within 150 ms of the close, and the p99 at
the client was 643 ms. All runs here have 500,000 vehicles and 50,000 queries, on a busy host.

The Java client had two faults. The JDK's `HttpClient` passes each event through one selector thread and a pool before the stream's own thread
gets it. And the p99 was really the last tick's, in which 10,000 connections were closed between the events of the others.

| Slowest event, ms, in one run each | Of the median tick | Of the last tick |
| --- | --- | --- |
| `HttpClient` | 249 | 1,098 |
| An `HttpURLConnection` read by each stream's virtual thread | 123 | 350 |
| Also, the server ends a live stream 250 ms after its last event, and the client waits for what comes next | 141 | 143 |

Old and new in turn, with everything on 10 cores, over 20 ticks after 20 of warm-up. Four samples of each run were right.

| Seeds 611, 612, 613 | Old | New |
| --- | --- | --- |
| p50, ms | 239, 228, 256 | 86, 88, 89 |
| p99, ms | 1,024, 1,036, 1,614 | 231, 169, 162 |
| On time | 98.7%, 99.0%, 96.4% | All |
| Acknowledgement p99, ms | 196, 164, 186 | 54, 34, 58 |

With 2,000 streams and a patience of 1 s, one of three servers was paused for 4 s and later another killed. No tick was skipped or repeated, and
no query had more than one late result. That is one trial.

What remains is the servers': a socket write for each stream, which is the largest part of the event loops' time. With the streams alone p50 and
p99 were 90 and 145 ms; with the churn and large batches alone, 52 and 92 ms; with neither, 34 and 48 ms. A feed's event waits for its encoding and
then queues behind its event loop's single streams. Writing feeds first should lower the median of a mixed load, and was not tried.

## JSON feeds

Their p99 of 222 ms on five machines with TLS did not recur on one without: it was 70 to 129 ms in four runs, the same for both clients
(70 ms old and 78 ms new, in turn). In the run with 86 ms, the servers wrote 95% of events within 50 ms. A tick is 23 MB, which takes 33 ms of CPU to
write and 68 ms to parse, and one client that parses all 50 feeds reads the last of them late. Expecting the fields' order and avoiding `BigDecimal`
cut the parse to 59 ms, too little to keep. A client that follows a whole city should use the binary form.

## Encoding

| 50,000 results of 10 matches, warm | CPU ms |
| --- | --- |
| Jackson binding records, with `BigDecimal` scores | 123, 131 |
| Jackson's generator, with the digits written directly (chosen) | 52, 66 |
| The binary form | 3.3, 4.4 |

Events are encoded only when they reach the head of a queue, because whether they are late is not known before. The clock is read
again after encoding, and an event that became late meanwhile is encoded again.

## Positions

Binary positions were expected to cost next to nothing. They cost 238 to 371 ns each on the 500,000-intersection city, or half a
core for 2M a second. Checking one took three dependent cache misses: two in the hash table of edge ids and one for the length.
`EdgeEnds` reads one table by id, in a loop of its own so that the misses overlap.

| CPU a position, HTTP included | Batches of 1 | 2,000 | 65,536 |
| --- | --- | --- | --- |
| Binary, through the hash table | 42 µs | 238 to 371 ns | 209 to 239 ns |
| Binary, with `EdgeEnds` | 50 µs | 76 to 114 ns | 53 ns |
| JSON, through the hash table | 50 µs | 987 ns | 809 ns |
| JSON, with `EdgeEnds` | 64 µs | 652 ns | 530 ns |
| JSON with lat and lon | 53 µs | 4.2 µs | 3.9 µs |

Positions were at random places, which is the worst case for the caches.

## What failed

- The first run with 10,000 streams used up the process's 20,000 file descriptors, since its clients shared them. The thread that
  accepts connections died for good while trying to log that. A real server would have lost its log files too, so `ConnectionLimit`
  now keeps a fifth of the descriptors from clients.
- On the manual clock, a stream opened before any tick was named could not tell where to start once several ticks had closed at
  once. The query book now remembers the first tick.
