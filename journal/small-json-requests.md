# What small JSON requests cost

**Problem.** Firms send JSON with UUIDs, coordinates, bearings and times, 10 to 500 fixes a request. The goal was the country by night within 1.5 times the CPU of binary batches with numbers.
At 10 a request it had never run, and a request was thought to cost 0.5 ms. That figure came from young, starved servers.

**The goal is missed.** These are a quarter of the country by night, on three servers that shared five or six cores of a busy host. Each pair is one JSON run and one binary run, compared at the same age.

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

**The product itself has not been run at 10, 50 or 500.** That run was made with a sender that lacked the change of size, which the others had from a local edit. By the patches' gains it would take about 2.4 at 10.

```sh
benchmarks/pinned.py --servers 3 --cores 2 --load-cores 5 --graph build/graphs/country-over-4 --warmup 175 --ticks 27 -- \
  --scenario country-night --mobile-delay --vehicles 375000 --queries 125000 --names --reports coordinates --connections 4500 --batch 500
```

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

## What each change gains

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
