# Results in parts, and one pass over the queries

> **Partly overturned.** When the costliest go first is in [a-regions-cores](a-regions-cores.md), and the size of a crowd in [probes-first](probes-first.md).

## The problem

The country by night may take 12 µs of CPU a result, and about 2 of those outside the engine and the positions. In a profile of one of its five servers that part took about 7:
2.3 in the region's bookkeeping, 1.7 writing scratch files, 1.6 packing and collecting, and perhaps 1.4 on the network. Most of the bookkeeping ran on one thread before the first search,
and nothing left before the last.

## The roofline

| For each result | Count | µs |
| --- | --- | ---: |
| The query's state, to rank it and to search it | 4 cache lines, fetched side by side | 0.1 |
| Its record | 34 numbers | 0.1 |
| Finding it for five gateways, and its place in an event | 5 filter reads, 2 table reads | 0.1 |
| Copies in memory | 7 of 150 bytes | 0.2 |
| TLS and sockets: to the twin, the gateway and the subscriber | 5 ends of 150 bytes, at 1.5 GB a second | 0.5 |
| Two files | 330 bytes | 0.15 |

That is about 1.2. We reached 2.5, without the servers' own links, which the profiles do not tell from the positions' and which should add 0.6. **So the goal of 2 is missed.**

## The design

**One pass.** A query keeps its id, k, watch, last tick and owner in its own object. One pass on all cores gives each a rank, in a flat array. Starts, ends and moves find their queries by the rider's slot, so they cost what changed.
Lists by rank that are kept between ticks would save that pass too. They were not built: a rank changes in five places, and the pass after the close is 0.05 µs.

**Written once.** A step packs its 64 results while they are in its cache. The store joins those runs into a part.

**Parts in order of time.** They were split by hash, so that a wanted id was looked up in one part only. That needs the whole search. With twelve parts in order of time, each id would be looked up in every part of
every region: 60 cache misses a result. So a long list becomes a Bloom filter, and the part's keys go through that. A short list, as for a resumed phone, still uses the part's hash table.

| How a gateway follows a search | Verdict |
| --- | --- |
| Stores push parts | Saves a request for each, but needs a second protocol beside the one for the past. Not built. |
| It asks again with its open queries | 400 kB a request by night. Not built. |
| **It asks again, naming its list and the parts that it has** | Some tens of bytes. It also replaced a count of parts, with which a gateway got every copy again while any server was down. |

Promise 3 is as before: each part is copied before a gateway gets it, and only all parts of all regions prove that a rider is absent.

## Measured

Two servers shared four cores of a busy machine, with `bench --scenario country-night --vehicles 300000 --queries 100000 --mobile-delay --warmup 100`. These are 16 s of one run's CPU profile each, in µs a result.
The later build also has a cheaper engine, a larger young generation and a second pass for the cities' shares. So the last row is not this work's alone.

| Work | Before | After | By |
| --- | ---: | ---: | --- |
| Passes over the queries | 1.63 | 0.56 | One pass |
| A step's own work, and probes | 0.68 | 0.42 | Fewer objects on the way to the watch |
| Packing and copying | 0.49 | 0.32 | Written once |
| Replies | 0.20 | 0.17 | The filter |
| Collecting | 0.22 | 0.15 | One cache line for a lookup, 64 at a time |
| Listing the feeds' queries, encoding, the streams' loop | 0.26 | 0.32 | Unchanged |
| Writes and keep-alives | 0.24 | 0.33 | Unchanged |
| Scratch files | 0.48 | 0.22 | They are used again after 75 ticks, not 105, so part of this fades in a longer run |
| **All** | **4.2** | **2.5** | |
| The whole process's collector | 0.65 | 0.18 | |

Parts save time, not CPU. `DeliveryBenchmark --servers 3 --queries 90000` hands over whole searches, and took 0.58 cores before and after: more messages used up what the rest saved. The cheaper lookup then took its streams' loops from 0.065 to 0.041.
At full size on 5 × 4, the critical path after the last search was 17 ms for the everyday city in one run, where [it had been 42 to 54](copy-first.md) between separate machines.
The whole night was then 100% on time at 17.2 µs a result, and at 15.7 with a server down, in one run each. Both include a cheaper engine.

## Probes first

A trace of four servers with a core each showed what follows the slowest region's search. A reply waits for the costliest probe in its batch, and that ranked behind all of the region's own work, for 50 to 130 ms.
Queries whose guess was too low only then began their second round.

After a tick that ended within a third of its time, answers now go first, and then searches from the costliest down. The ordinary riders fill the time in which probes travel. A fifth of a tick after the close, the order is cheapest first again, so an overload still costs
the costliest. A tick with no costly rider does not count as easy, since the next one's first would hold up the ordinary riders while it wakes the forest.

With a tenth of the everyday city, probes and merging took 9 ms of the critical path, down from 19. The median went from 148 to 129 ms, but matching was also 12% cheaper in the second run, by chance. One run each.

## Crowds

A surge of ordinary queries that doubled the load made every result of its first tick stale. Cold searches ranked ahead of all costly riders, and nearly every feed has one of those. That run's load generator was also short of a core, so not all of this was the servers'.
Beyond 512 starts in one region and tick, queries now go a tier behind for 8 ticks, in searches, probes and plans.

With three servers on three cores, 45,000 queries started and later ended beside 30,000. For each core that is as many as 300,000 on 5 × 4. In two runs all the earlier queries were on time throughout, and all of the crowd were exact from its third tick.
A crowd of 10,000 on four cores was all exact in its first tick, by 300 ms after the close. Warming a crowd over several pauses before its `from_tick` might save its first two. That was not built.

## Kept results: two bugs

- The files had a cap of 2 GB, and a store calls itself short at three quarters. That is under 50 ticks by night, and 2 GB is under 60 with a server down. The profile of a healthy run showed repairs under way. The cap now applies only to ticks that are not promised.
- Parts under a page stay on the heap, and each counted as a whole search among the few that are always kept. So the first large results after small ones dropped those on both their servers, and a whole minute was then copied again. The limit now goes by the largest search's bytes.

## JSON and single streams

| Form, with three servers on three cores | µs a result beyond a binary feed | Of which |
| --- | ---: | --- |
| JSON feeds | 3.1, and about 2 in `DeliveryBenchmark` | Encoding 1.3, writing 1.9 |
| 10,000 single streams | 34 | `send` 15, TLS 2, the rest of the write 10, the streams' loop 5, ordering and encoding 2 |

Single streams are the worst gap, and it remains. The streams' loop is one thread, so it would be a server's first limit. It no longer looks each query up after its event, nor adds up the batch's sizes, and a stream's hash is kept.
In `DeliveryBenchmark --streams 6000`, where a lookup is only a hash table's, that took a fifth off the loop and did not show in the process's total.

## What failed, or was left

- Writing JSON's digits eight at a time, and its names as three words: 534 ns a result against 538, and slower with short ids. We had expected half. Reading a nine-byte id without a loop gave 520, which is about the noise.
- Framing chunks ourselves, below Vert.x, might take a seventh off a single stream. The handler that closes idle connections would no longer see the writes. Not tried.
- A table of vehicle ids in each part would take about 45% off its bytes by night, when a vehicle is in three lists, and nothing by day. Coding and decoding should cost most of what that saves. Not tried.
- Keeping a feed's list between ticks could save 0.17 µs, but a feed of 1,000 rides changes in most ticks.
