# Direct writes, and what is left of a position's cost

**The direct writer was deleted in 0.8.0,** and is kept as `benchmarks/direct-writes.patch`. The whole process never showed a gain from it, it replaced the code that makes entries durable, and it [had a bug](bugs/replication/direct-writer-on-large-blocks.md). The other changes stand.

The goal was 0.75 µs a position outside matching, from 1.27. That figure was of a small load, where most of the cost follows entries and time.
At a server's share of a country by day it was **already 0.69 and 0.77 µs** in two runs, on one machine and with few results to deliver. By their frames the changes here take off about 3%, and an eighth of the bytes.
The whole process showed no gain: 0.70 after, against 0.69.

All runs had three servers with TLS, five shards and the day's traffic with few queries, on a busy virtual AMD EPYC. Each is one run, at an age of 90 to 150 s.
Profiles are async-profiler's, with the kernel's stacks. The host's speed moved by a tenth between runs, which is more than the gain.

## Where it goes

With 3M vehicles each server takes in 1M positions a tick and stores 3M. So its milliseconds a tick are also nanoseconds a position. These are of d54a8ef5, with the profiler on.

| Part | ms | Follows | What it is |
| --- | ---: | --- | --- |
| TLS and sockets | 45 | Bytes and frames | The cipher itself is 6, so no other provider can help |
| Checking edges | 25 | Positions | One cache miss of 12 ns |
| Splitting | 12 | Positions | |
| Numbering and packing | 45 | Positions | One miss of 13 ns, and the sort |
| Storing and sealing, three times | 70 | Positions | 12 of it only to answer repeats |
| Writing the log and the scratch | 55 | Bytes | 47 in the kernel, mostly for new pages |
| Serving paths, keys and moves | 80 | Positions | |
| HTTP | 70 | Requests | |
| The rest of Raft and the links | 140 | Entries | About 2.5 ms for each entry and replica, over up to a dozen threads |
| Timers and all else | 85 | Time | |
| The compilers | 108 | Age | |

The rows are sums of frames, rounded. Copies are no item: all of Java's together take under 20 ms. Collections take 5. Switching threads takes 50, spread over the rows.

## What each change gains

The pairs at 1.2M vehicles are servers of one cluster, of which one had the old code. Those at 3M are two runs in turn.

| Change | Measured | At 1.2M | At 3M |
| --- | --- | --- | --- |
| The log is written past the page cache | The log's writers, ms | 28 to 21 | 49 to 31 |
| An open tick is indexed from its end, as far as a repeat needs | That lookup, ms | 4.4 to 1.6 | 11.8 to 4.6 |
| Columns are patched | MB sent by a server, a second | 9.7 to 9.0, in turn | 25.9 to 22.7 |
| | MB written | 14.0 to 12.0, in turn | 35.2 to 31.2 |
| | Packing, ms | | 8.8 **up** to 13.3 |
| A column goes to the scratch after its searches, not 50 ms after the close | | Moves 4 ms | Moves 17 to 28 ms |

**Direct writes.** Ratis wrote zeros and then the entry into new pages, which we dropped when the segment closed. On a virtual machine a new page can be a fault in the host.
Ratis has no setting for this, so a class of ours hides its writer, as one hides its checksum. The files are the same. Should Ratis's own class come first, only speed is lost.

| A write of 600 kB and its sync, in C | CPU µs | Wall µs |
| --- | ---: | ---: |
| Zeros first, as Ratis does | 500 to 530 | 1,130 |
| No zeros | 500 to 510 | 1,140 |
| **Direct** | 210 to 270 | 810 to 1,050 |
| 100 bytes, in any of these ways | 170 to 180 | 530 |

With it, `tailwatch faults --servers 3 --vehicles 20000 --queries 100 --faults full-disk:shard,all-down` broke no promise, in one run. No real power cut was tried.
Writing over old segments would spare the file system's journal too. But a stale entry with a right checksum could then follow the last real one, so that needs a new format.

Some of the gain may only have moved. The scratch had been getting the pages that the log gave up, and its writes went from 17 ms to 28 in the runs at 3M. In the one cluster they did not rise.
The scratch takes new pages only until the log is full, at about 225 ticks, and none of these runs lasted that long.

**Repeats** are the client's [hedges](hedged-positions.md). They come in every tick, just before the seal, and the first one had each replica index the whole tick.

**Patched columns.** The country has 36 roads of over 800 m among 2.3M, and their vehicles made every offset 17 bits wide where 11 do. Widths by block would not help, since with 1% of vehicles there nearly half of all blocks of 64 would hold one.
On one machine the bytes saved about pay for the packing. They are kept for separate machines, where [the network's cost](runs/where-the-time-goes.md) is larger than any row above. That gain was not measured.

The critical path's mean was 234 ms before and 194 after at 3M, but matching also differed by a third between those runs. So moving the scratch's writes is unproven.

## What stands in the way

The rows that follow positions and bytes come to 0.3 µs, twice their [roofline](the-cost-of-a-position.md#the-roofline), in a dozen loops of which none has over 14 ns. Nearly as much again is code that runs once an entry or a request, or on a timer.
It runs too seldom to stay in a cache: parsing one append takes 60 µs.

| Option | Would save, of 735 ms | Why not |
| --- | --- | --- |
| Rounds of 200 ms far from a close | About 50, by count | The client finds a stalled gateway by 200 ms without a reply. That would have to double, and so would a fixed pool. |
| The client sends to each shard's leader | About 25, and 29% of the bytes, by count | Only our client gains, and it would need the placement. The best next step where bytes are dear. |
| Points as changes from the last tick | None, and 15% of the bytes, by count | Each replica would keep the last points by number, and a replay would need them too |
| A Raft on one loop, in place of Ratis | Up to 100 | All that is known of Ratis's faults would have to be learnt again |
| Other thresholds for the compilers | [Up to a tenth, for some minutes](an-idle-hour.md#compiling) | A slower start |
