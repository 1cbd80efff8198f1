# A start at full load

> **Partly overturned.** Drafts and backfills are gone: see [the-present](the-present.md).

When a whole fleet began at once on new servers and a new client, up to 50 ticks were stale and millions of positions late.
[That failed the largest scaling runs](runs/scaling.md#still-open).

All runs here were on one shared AMD EPYC machine: five servers with TLS, each held to 2 cores, and `bench` to 4 others. The load
average was 15 to 114, and two runs of the same code could differ threefold, so only neighbouring runs compare. On a quiet machine the city
in binary had one stale tick. JSON, 10,000 streams or 3 million vehicles showed the problem.

## Before and after

`1b5de02` and `d095fc5` in turn, each pair with a new seed, in rush hour. A tick is stale if any one result was. Every result was checked
for order, and four in each run against brute force, with no fault. For that, `bench` was told that the cluster was new.

| Load | Ticks | Stale ticks, old | New | Positions refused, old | New |
| --- | --- | --- | --- | --- | --- |
| The city | 14 | 6, 4, 4 | 4, 2, 7 | 0, 0, 0 | 0, 0, 0 |
| The city in JSON | 25 | 15, 9, 10 | 5, 4, 6 | 4.6M, 1.5M, 2.5M | 62,882, 0, 144,000 |
| The city with 10,000 streams | 25 | 16, 6, 4 | 12, 4, 3 | 17.6M, 6.1M, 2.3M | 1.8M, 0, 0 |
| 3M vehicles, 75,000 queries | 25 | 12, 9, 6 | 13, 8, 4 | 7.8M, 1.2M, 0 | 0, 0, 0 |
| The city, from a `kill -9` and restart of all five | About 40 | 35, 33 | 22, 24 | 20.1M, 22.2M | 19.3M, 20.1M |

At 3M the count of ticks hardly moved, but 31%, 29% and 42% fewer results were stale. In one pair with two pauses of a server each, old and
new both had one partly stale tick and refused nothing. The city in binary ran at load averages of 41 to 114, and shows no clear gain.
The goal of two or three stale ticks is still missed in most runs.

## The client fed its own delay

In the profiles its four cores were full while it was behind. A slow first second let it open 640 connections, each a TLS handshake in
code that was not yet compiled. Every waiting batch had two threads, and one of them woke every 50 ms. So being behind cost more than keeping up.

**Now 64 requests are under way, and batches that wait share one.** The further behind the client is, the fewer requests it makes. With
this change alone, 3M vehicles lost 368,000 and 160,000 positions, against 2.7M and 1.1M in the two runs before. Other numbers than 64 and
16,384 were not tried. An HTTP client of our own would be cheaper to compile, and was not built: it is much code to trust.

**Streams are opened about 64 at a time.** Ten thousand handshakes at once kept the client from saving any position in the first seven ticks.
Under the profiler, 19 stale ticks became 3, with the other changes in as well.

## The servers stayed behind

With every position saved, 3M vehicles still gave 15 stale ticks. The trace of `Run` showed why.

- **Late ticks were searched for nobody.** A region went on with a tick until two ticks after its deadline, so it stayed that far behind
  until searches became quick. Never finishing a late tick gave 3 and 2 stale ticks in JSON, against 9 and 3. But after a crash,
  [subscribers that move need that tick](recovery.md). So a region finishes late ticks only if it has just been on time with a tick that had positions.
  The price is a backfill if a stream opens on a tick that was skipped, as in the run with 12 stale ticks above.
- **The first tick was drafted.** Any number of positions is 96% of none. The shard then sorted and keyed the fleet again for the amendment.
  One region's load also seems to have outlived its draft: it dropped its paths and took 3.8 s to read them again. A tick with more than twice the positions of
  the one before now gets no draft.
- **The fleet was sorted through an index**, with a cache miss for each step. It is now a plain radix sort, and empty ticks are not read.
  With the draft gone too, the first read took 1.0 s and 265 ms of one server's CPU, against 2.7 s and 750 ms. That is one run each.
- **A path that was silent for a whole period was keyed from all of its 60 positions**, unless its trip was the vehicle's first. After an outage that is
  every path, in every epoch for a minute, on each replica. Such a period now costs one position. Keying and sorting 600,000 paths with
  a gap of 25 ticks took 280 to 390 ms once compiled, against 550 to 620.

## Tried and not kept

A lower priority for the compiler, which takes a quarter to a third of each server's CPU for the first 20 s:

| `CompilerThreadPriority` | Stale ticks at 3M | Positions refused | In JSON, before the rule on late ticks |
| --- | --- | --- | --- |
| Unset | 8, 10 | 0, 272,040 | 9, 3 |
| 6, like matching | 15, 7 | 2.4M, 0 | |
| 10 | | | 5, 1 |
| 12 | 10, 16 | 1.4M, 13.0M | |

It may help when there is CPU to spare, and does harm when there is none.

## Wrong guesses

- **Long lists of `late` positions.** Reading JSON was 3.4 of the client's 100 core-seconds, in a run with 22M of them. The format stays.
- **A longer warm-up.** Servers that had carried the load a minute earlier still had 9 stale ticks at 3M, against 15 on new ones. So
  compilation was only part of it. A warm-up through HTTP, TLS and Raft needs a second cluster inside each server, and was not built.

## Still open

- **The first load** takes 1.4 to 4 s from the close, most of it in the region: indexing 60 equal points for each new path, and growing its tables.
- **The first map goes by roads.** At 3M about half of the queries stayed incomplete until the second rebalancing, ten ticks in.
- **Compilation** leaves matching about a fifth of two cores in the first ten seconds.
- **After an outage** the servers were back in 5 s and took all positions after 11. Streams then waited another 10 s for the backfill, since ticks go out in order.
- None of this has been run on separate machines.
