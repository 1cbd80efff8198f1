# The compiler and the heap on small machines

> **Partly overturned.** The compiler no longer has a low priority: see [warm-up](warm-up.md).

On 40 servers of 2 cores the optimising compiler was the largest single cost: 4.4 of 14 core-seconds a tick three minutes after the start,
and 59% of all samples in the first nine seconds of load. Each server sees a fortieth of the traffic and compiles the same code.

## Compiling less

Four sets of flags in one cluster, ten servers each, in milliseconds a tick and server:

| Flags | Compiler | Event loops | Matching | All |
| --- | ---: | ---: | ---: | ---: |
| None | 118 | 71 | 27 | 351 |
| `MaxInlineLevel=6`, `InlineSmallCode=1000` | 70 | 70 | 28 | 299 |
| The optimising compiler for hot loops' packages only | 23 | 100 | 28 | 305 |
| Both, and lower thresholds | 10 | 99 | 29 | 281 |

The last two give up a third of the event loops' speed for good, to save a cost that passes. We took the second row, and that was a
mistake: matching is too small a part of such a server to show what the flag did to it. A read of a `MemorySegment` is more than six calls
deep. On five servers clean matching went from 680 to 820 ms a tick, and everyday matching on forty from 9 to 14 core-seconds.

`InlineSmallCode=1000` alone leaves matching as it was (1,698 against 1,720 ms on stale fixes) and cuts the compiler from 990 to 606.
With `CompilerThreadPriority=5` beside it, that pair of runs had 2 stale ticks at the start against 7. Both are set.

## A heap that grows because it may

The heap's limit went from 35% of the memory to 60%, since it now sets what is admitted. Three servers of 8 GiB then had 65% of the
city's results on time with their cores half idle. The heap had grown to 5 GB with 1.1 GB live: G1 expands when it collects for more than
a few percent of the time, which any busy start exceeds. The kernel paged out the index, and read 630 MB back in during the run. Ten
cities on 12 servers did the same with 10 GB, and had 25% on time.

With `GCTimeRatio=4` a heap of 2 GB stayed there. That did not rescue three small servers, whose next run had 48%: they are also short of
CPU in the tick in which an epoch turns.
