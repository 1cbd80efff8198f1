# The way in, and the JVM under it

All but matching cost the everyday city 2.7 core-seconds a tick on five servers, against a limit of about 0.6. **The goal of 1.2 is missed.** At full size, with the changes to the collector, pages,
numbering and segments, and other work beside them, it was 2.9. The collector gains much where it had been busy. The rest is code that runs too seldom to stay in any cache, and nothing tried here removed that.

Figures are milliseconds of CPU a tick for one server, by thread. Three servers with TLS, three shards and heaps of 3.4 GB shared five cores with the load, on a busy host. With 1.2M everyday vehicles each has
the positions and replicas of one of the city's five. The host's speed moved by a quarter between runs, so builds are compared as **servers of one cluster**, from tick 60 on unless it says otherwise. Each comparison is one run.

## Where it goes

| Threads | The city's share | The country by day, at full size | What it follows |
| --- | ---: | ---: | --- |
| Event loops, and the workers that check large bodies | 135 | 240 | Requests and messages: about 270 µs for each of 200 to 250 requests |
| Splitting and numbering | 45 | 95 | Half positions, half rounds |
| Applying, and scratch copies | 50 | 160 | Positions; by day 40 of it is the kernel's new pages |
| The log's writers | 30 | 75 | Syncs; by day 27 of it is starting segments |
| Raft's other threads, and timers | 55 | 45 | Entries and time |
| Compilers | 50 to 100 | 95 | The process's age |
| The collector | 20 to 145 | 155 | Garbage, and how small G1 has made the young generation |

A server switches threads about 2,000 times a second outside matching, and an idle timer's turn costs 40 µs. Only a quarter of the city's sum follows the number of positions. So a better layout for them cannot halve it.

## What each change gains

One server lacked the changes to the collector, pages, numbering, segments, headers and token file, beside two that had them, with 30,000 queries and a seed that nothing was tuned to. All but matching took **668, against 514 and 518**. By night, with
360,000 vehicles and 120,000 queries, it took 367 against 339 and 359.

| Change | Before | After |
| --- | --- | --- |
| A pause goal of 100 ms, not 40, and 55% of the heap kept free | 146 for all of the collector's threads; 35 by night | 17 and 20; 12 and 20 |
| | 95 pauses in 48 s, 1,730 ms together, median 15, longest 53 | 8 and 10 pauses, 310 and 430 ms, median 45, longest 64 |
| The mapped index asks for huge pages | 38 ns a read, for 2,000 at random in 16 MB after a rest, in a C loop | 14 ns |
| A number is found in one cache line | 28 ns a position, in a profile | 20 ns |
| Numbers are sorted, and columns packed and read, without garbage | 53 for the log's loop | 49 and 50, with the row above |
| Segments of a 1,024th of the heap, up to 8 MB, not 2 | 80 for applying and writing | 74 and 75, at 3.4 MB. Not measured at 8. |
| No streams for headers, no hash of the token's name for each request, and no parsing of an unchanged token file | 3, 6 with batches of 100, and 1, in profiles | Not measured again |
| A tick's column is filled by several threads where regions read it | 8 to 25 ms at each seal | Not timed |

**The young generation.** A pause copies the last few seconds' entries and results, however long the time since the last. Once that took over 40 ms, G1 shrank the young generation, promoted what would have died,
and marked the old one all the time. The price is memory, 3.3 GB of heap against 2.3, and longer pauses. One took 346 ms as the night's load began, on starved cores and probably into untouched memory. The next longest in
those four servers was 113 ms, and 146 with the old flags. A fixed young generation gained as much, but may eat the reserve that a full heap needs.

**Huge pages.** A file's pages are huge or not by how it was written. The city's and the country's indexes had none in the cache, and a plain copy makes none. Collapsing 900 MB takes 0.5 s, once, and older kernels may decline.
The server without them matched for 600 against 510, but regions are not equal, so that is no measurement.

## Other forms

A plain sender with 200,000 positions a second for each server, no queries, ticks 24 to 40. The host was at its slowest.

| Form | Event loops | Workers | For a position |
| --- | ---: | ---: | --- |
| Binary, 2,000 a request | 145 | | |
| JSON, 2,000 a request | 130 | 100 | 0.5 µs to parse |
| Binary, 100 a request | 280 | | 0.7 µs more |
| Coordinates with 5 m of noise and a bearing, 2,000 a request | 120 | 340 | 1.7 µs: 0.6 to parse and 1.1 to snap |

Coordinates were the worst. An edge's line now lies in one record, not in eight places. A cell is not scanned again if its second nearest sketch is too far. Numbers are parsed without strings,
and each name is first compared with the last position's. Alone on a thread, in turn, that took 1,550 and 1,500 ns to 990 and 1,090, with equal points for 200,000 fixes. The last change alone
takes a tenth off JSON with edges. The records take 40 bytes an edge.

## What failed

| Tried | Result |
| --- | --- |
| Leave senders' sockets unread until their round nearly ends, so that requests meet warm caches: `benchmarks/resting-senders.patch` | 141 for the event loops against 133. Arming and disarming the sockets cost 7. We had expected to gain 45. |
| One event loop for clients, not four | 133 against 144, and all streams on one core |
| Compile the code that runs once an entry ten times sooner: `benchmarks/early-compiling.options` | Raft's small threads halve, and all falls by 25 to 45. But after a power cut of two servers of two cores, 31 ticks' worth were stale against 10, twice each. |
| Train the cache with low thresholds, and hardly compile anything else | Compilers 34 against 50, event loops 143 against 117. We suppose that the short profiles give worse code. |
| Optimise ten times later, from tick 40 | Compilers 63 against 78, event loops 200 against 118 |
| The parallel collector, for its cheap barriers | No thread outside matching was cheaper |
| No concurrent refinement | No gain once the young generation is large |

Longer rounds would cut every cost that follows entries, but acknowledgements would wait as much longer. What is left is fewer threads for each entry, and that needs a Raft without Ratis's own.
