# The collector and the heap

> **Partly overturned.** The pause goal is 100 ms: see [the-way-in](the-way-in.md).

Every batch waits for every server, so on 40 servers a pause anywhere is a pause everywhere. There were about seven a
second, of 10 to 40 ms.

The guess was that too much survived. The profile said otherwise: 85% of the collector's time was the kernel clearing pages.
The heap started small and grew, so most pauses copied into memory that nothing had touched. These virtual machines get
their memory from the host on first touch, at up to 2.8 ms a megabyte. The same collection took 6 ms or 45.

`bench --servers 10 --vehicles 500000 --queries 12500`, rush hour, 2 GB heaps, two processors each, on 8 cores of a busy
machine. One run a row, in this order, all of the first release. Pauses are those of all ten servers in 35 s.

| | Pauses | Median / longest ms | Ack p99 ms | Matching / all CPU, ms a tick |
| --- | --- | --- | --- | --- |
| G1, growing | 89 | 19 / 52 | 63 | 171 / 3,251 |
| **G1, touched at the start** | 24 | 10 / 18 | 42 | 166 / 3,147 |
| ZGC, touched | 45 | under 0.1 | 42 | 180 / 3,172 |
| Generational Shenandoah, touched; a build ran beside it | 20 | under 0.7 | 58 | 191 / 4,401 |

ZGC gains nothing more at the 99th percentile. Its heap is shared memory, which by default gets no huge pages, and it needs
more spare heap, which is what limits a large cluster. Shenandoah's idle threads woke 1,800 times a second on each server.

Touching 5.6 GB takes 4 s on four cores, or 0.1 s if the machine has used that memory lately. It is all or nothing, as a
heap that is touched as it grows does so inside a pause. So only a city's servers do it, and only where the heap's limit
is a size that they would reach anyway.

## The pause goal

A lower goal looked like the way to a lower p99. With the city on five servers, in 35 s:

| Goal | Pauses | Median ms | All together, ms |
| --- | --- | --- | --- |
| 25 ms, growing heap, first release | 145 | 16 | 3,905 |
| 15 ms, touched | 132 | 14 | 2,026 |
| **40 ms, touched** | 53 | 15 | 873 |

Under a low goal the young generation stays at its minimum and is collected every 1.5 s. Ratis's cached entries and the
recent results all outlive that, so they are copied twice and then collected again from the old generation. Forcing a
large young generation would do the same as the higher goal, but by G1's rules it may eat the reserve that a full heap needs.

## The compiler

A server compiles for about 24 s in its first two minutes. Code that runs once an entry reaches the optimising compiler
after 5,000 entries, which is on all servers at once and after the warm-up. Eight servers, ticks 70 to 120, one run each:

| Flags | Compiler / all CPU, ms a tick |
| --- | --- |
| None | 622 / 3,639 |
| `Tier4InvocationThreshold=1000` | 486 / 2,949 |
| That, `MaxInlineLevel=6` and `InlineSmallCode=1000` | 317 / 2,723 |
| That threshold, and no inlining of Ratis, Netty, Vert.x, futures or streams | 402 / 4,285 |

An unchanged thread cost a third more in the first and last runs than in the others, so the machine explains as much as the
flags do. None is set.
