# What small JSON requests cost

**Problem.** Firms send JSON with UUIDs, coordinates, bearings and times, 10 to 500 fixes a request. The goal was the country by night within 1.5 times the CPU of binary batches with numbers.
At 10 a request it had never run, and a request was thought to cost 0.5 ms. That figure came from young, starved servers.

**The goal is missed at 10 fixes a request. From 100 on, and for a mix, the ratio lies round the goal, and the host decides on which side.**

## The product

A quarter of the country by night on three servers of two cores, with TLS. A JSON cluster and a binary one ran at the same time on one host, and the JSON sender changed its size every 16 or 18 ticks.
The *mix* is log-uniform from 10 to 500. Each figure is the ratio of the processes' CPU in one such block, from tick 90 on. The binary cluster has numbers for ids, so the ratio includes the names in results.

| Pair | Binary, ms a tick | 500 | 100 | Mix | 10 |
| --- | ---: | ---: | ---: | ---: | ---: |
| A quieter host. Both under a profiler, and one server of each lacked the changes below. | 1,420 to 1,700 | 1.39, 1.48 | 1.39, 1.49 | 1.62 | 2.25 |
| A busy host. Two servers of each read bodies of up to 64 kB on their event loops. | 2,210 to 2,500 | 1.57, 1.62 | 1.68, 1.74 | 1.82, 1.81 | Overloaded |
| A busy host, and the final code. The binary servers shared four cores, which flatters the ratio. | 2,560 to 3,260 | 1.28, 1.38 | 1.39, 1.47 | 1.46, 1.49 | Overloaded |

In the first pair every result was on time, 99.998% of the fixes were saved, and the sampled results equalled the oracle's. In the other two, 10 a request saved only 55% to 93%, and two blocks at 100 or the mix had 6% and 8% stale.
The JSON clusters' first 32 ticks were mostly stale there too, and those runs were cut off before their oracle had finished.

```sh
benchmarks/pinned.py --servers 3 --cores 2 --load-cores 4 --graph build/graphs/country-over-4 --warmup 96 --ticks 32 -- \
  --scenario country-night --mobile-delay --vehicles 375000 --queries 125000 --names --reports coordinates --connections 7500 --batch 100
```

The sender had local edits: the changing size, no health checks, and no sending of a batch whose tick had closed. Without the last two, and with 4,500 connections and three cores, it fell behind at 10 a request in both of two runs, and never caught up.
Whether it or the servers kept it behind was not found.

These are milliseconds a second for one server, from the first pair's profile, which saw two thirds of the processes' CPU.

| Threads | Binary | JSON, 100 | JSON, 10 | What JSON adds |
| --- | ---: | ---: | ---: | --- |
| Event loops | 51 | 115 | 360 | Parsing, about 22; snapping, 16; writing names; and at 10 a request about 45 µs for each, of which the reply's TLS and system call are 18 |
| Making events | 12 | 74 | 79 | Names in results: 17 to find them, and no other step over 6 |
| The log's loop, and applying | 20 | 38 | 50 | Names in the log |

| Change, against the server that lacked it | Before | After | In the product |
| --- | ---: | ---: | --- |
| A name is copied by words, not by `System.arraycopy` | 14.0 | 2.9 | Yes |
| An event's queries are not made objects in order to be named | 9.4 | 6.1 | Yes |
| A shard fetches a batch's known names together | 2.9 | 0.6 | Yes |
| The usual headers' names are hashed once, and a batch's path meets no pattern, at 10 a request | 10.9 | 6.5 | Yes |
| `NameTable.store` is split, so that it is compiled sooner | 6.4 | 6.7 | Yes, as the smaller methods |
| Bodies of up to 64 kB stay on their event loop, at 500 a request, by threads' CPU in the second pair | 305, 327 | 273 to 336 | No |

Together that is about 3% of a server at 100 a request. Alone on a thread the copy went from 35 to 45 ns a name to 8 to 15. We suppose that the JVM's masked 64-byte moves touch a cache line too many.
A name cache with half the places was no quicker there. Small requests already share the log's work, since a gateway sends each leader one message a round.

**What is left is flat.** Two designs would take much off, and neither was built: a name once for each stream, which changes the feed's format, and HTTP/2, with which small requests would share reads, writes and TLS records. Every guard of a connection assumes one request at a time.

## Earlier, with hand-written parsers

These had the same load, on three servers that shared five or six cores of a busy host. Each pair is one JSON run and one binary run, compared at the same age.

| Build | Fixes a request | Ticks | JSON, ms of CPU a tick | Binary | Ratio |
| --- | ---: | --- | ---: | ---: | ---: |
| With both patches below | 500 | 80 to 110 | 2,692 | 1,681 | 1.60 |
| | 50 | 125 to 150 | 2,859 | 1,488 | 1.92 |
| | 10 | 175 to 200 | 3,252 | 1,496 | 2.17 |
| The same, an earlier pair | 500 | 90 to 120 | 2,416 | 1,942 | 1.24 |
| | 50 | 140 to 165 | 2,498 | not run so long | |
| The product | 2,000 | 80 to 110 | 2,532 | 1,962 | 1.29 |

Every fix was saved in these ticks, and every result was on time. At 10 the earlier pair's sender fell behind, and it saved nothing.
The host's speed moved by a third between runs, and so did the ratio at 500. Later ticks of the last pair gave 1.19 and 1.00, as the binary run grew slower.

## The limit

By night 45% of the vehicles report in a tick, so a quarter of the country is 167,000 fixes and 125,000 results a second. Binary batches took 1,500 ms a tick, which leaves 750 ms: 4.5 µs a fix.

| For | The least that it needs | Limit, µs | With the libraries | With both patches |
| --- | --- | ---: | ---: | ---: |
| A request: the kernel | A read, and a write that delivers to the sender | 15 | 29 | 20 |
| Its TLS | Two records, on a connection that has left the cache | 4 | 10 | 8 |
| Its HTTP, guards and futures | Comparing its head, and a reply | 2 | 33 | 12 |
| A fix: parsing and hashing | 120 bytes, and one block of SHA-256 | 0.2 | 0.9 | 0.5 |
| Its snapping | Five cache misses that overlap | 0.3 | 0.86 | 0.66 |
| Its name in the log | Three misses, and 37 bytes more to its leader | 0.3 | 0.7 | 0.7 |
| A result: its twelve names | Three misses each, and 400 bytes more through TLS | 1.2 | 4 | 4 |

The limits are estimates. The other columns are from profiles and threads' CPU, at 3,400 to 5,500 requests a second for a server, on a virtual EPYC whose one L3 cache was shared with other work.
The profiler adds to the kernel's 29, and the 20 is without it. A result's names were measured before they were copied in one pass, which took about 1 µs off.

So ten fixes a request need 3.8 µs a fix even at the limit, of the 4.5 that the goal allows. **What stands in the way is the kernel and TLS at 10 a request, and the names in results at every size.**
Sending a vehicle's name once for each stream, and not in every tick, would remove most of those. It changes the feed's format, and was not built.

## What each earlier change gains

Two servers of one cluster ran the two builds, on a core each, with 34,000 fixes a second each. One run, under a profiler.

| Change | Before | After | In the product |
| --- | --- | --- | --- |
| Snapping lists the neighbouring cells that it must visit, and fetches them together | 0.86 µs a fix | 0.66 | Yes |
| One digest for a body's names, and a builder of the right size | 0.25 µs a fix | 0.17, with the next row | Yes |
| A reader of flat JSON, straight from the bytes: `benchmarks/flat-json.patch` | 0.83 µs a fix, with hashing | 0.40 | No |
| A connection's repeated head skips the decoder, Vert.x and the router: `benchmarks/repeated-heads.patch` | 46 µs a request, outside the kernel | 22 | No |
| No streams in the flood guard and the path's check | 3 µs a request, in a profile | Not measured again | Yes |
| Bodies of up to 16 kB stay on their event loop, not 4 | | Not measured alone | Yes |

The first two "before" figures are from a run of one server.

**The patches paid, and were left out.** Each is a second parser with a fallback to the first, one of them on the port that takes tokens, and the project leaves such plumbing to its libraries. Even with them the goal is missed.
Each has its tests: 60,000 odd and damaged bodies mean the same to both JSON readers. The first also reads an ISO time without the formatter, which was not timed.

## Wrong guesses

- That the decoder and the encoder were the cost of HTTP. They took 4.5 µs. The rest is spread over a dozen handlers, whose objects are cold when thousands of connections take turns.
- That positions were the cost of names. By night results are.
- That the sender was cheap. With the JDK's client it never caught up at 10 a request, and blocking sockets on virtual threads took 90 µs a request. `bench --connections` now uses Vert.x, and wakes once a millisecond.
