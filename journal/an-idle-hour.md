# An idle hour

An idle server was to take 0.04 of a core, and its first 30 s 8 core-seconds. **Both are [still missed](fixed-cost.md).** We had blamed Raft's heartbeats and the warm-up.
But half of the usual figure is the process's youth, and what remains has no large part.

Each table is one run on a busy virtual AMD EPYC, in milliseconds of CPU a second for one server.

## Age

Three servers of d54a8ef5, with six replicas each, on cores that builds kept full. `benchmarks/threads.py --servers 3 --periods 90,60,300,450,900,900,840`.

| Minutes | 1.5 to 2.5 | To 7.5 | To 15 | To 30 | To 45 | To 59 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| All | 142 | 103 | 77 | 70 | 63 | 56 |
| The compilers | 29 | 19 | 7 | 7 | 4 | 2 |
| Wake-ups | 695 | 665 | 647 | 647 | 646 | 640 |

A method that runs four times a second takes over half an hour to reach the optimising compiler. The scorecard's `idle` measures the second minute.

In the last column the network has 17, Raft's threads and their upkeep 13, the control leader's steering 5, draining 4 and the ledger 3. Nothing else has over 2.3.

## Doing less

Three clusters of five servers ran at once on the same four cores, and were measured from second 130 to 180.

| Build | All | Without compilers and workers | Wake-ups |
| --- | ---: | ---: | ---: |
| Before | 113 | 87 | 523 |
| **The detector's step has no streams, and posting the load builds no status** | 109 | 84 | 537 |
| And Raft's heartbeats wait 450 ms, not 150 | 101 | 78 | 467 |

Under load, in one cluster, the first change took the step from 7.8 to 3.8, and the second took the post from 2.0 to 0.4.

**Fewer heartbeats were not kept.** They save 7%, and only in a shard that gets no positions, since an entry stands for a heartbeat. A follower's timer would fire after a stall of 350 ms, not 800.
Leaning on the detector would keep that margin and might double the gain. But a group that hangs in a live process would be found later, so that was not built.

## Compiling

Five servers of one cluster had different flags, with a fortieth of the city each. Those with subscribers cost about 12 more, and the control leader about 35.

| Flags | Without compilers and workers | C2 | C1 in the first 30 s, core-s |
| --- | ---: | ---: | ---: |
| *Seconds 100 to 190* | | | |
| As shipped; has subscribers | 189 | 59 | 2.1 |
| Leave the interpreter after 128 calls, not 1,024 | 166 | 48 | 2.7 |
| And be profiled late and briefly | 160 | 68 | 2.9 |
| Leave it after 256, and hardly ever be profiled; has subscribers | 184 | 54 | 2.6 |
| *Another run, seconds 110 to 160* | | | |
| As shipped; the control leader, with subscribers | 241 | 95 | 2.1 |
| The JVM's own memory in huge pages, where Linux allows | 205 | 69 | 1.9 |
| No inlining of streams, futures, maps and Netty's pipeline | 211 | 64 | 2.0 |
| Every tier five to sixteen times sooner; has subscribers | 163 | 144 | 3.1 |
| Leave the interpreter after 128 calls, and be profiled late | 184 | 57 | 2.7 |

We expected much of huge pages, since the profile is full of misses in calls through interfaces. They gained nothing that shows. The classes' tables lie in the ahead-of-time cache, which stays in small pages.

Compiling sooner gains a tenth or so for a few minutes, and nothing for good. It is paid for at the start, which is [when a server is short of cores](quick-start.md#what-each-part-gains). No flag was changed.

## The start, and forty servers

The start was not changed. It took 17 to 19 core-seconds in those runs, of which the compilers had about 7.5 and the warm-up 2. So 8 needs a cache that holds machine code, which JDK 25 lacks.

On forty separate machines a server's kernel and tunnel took 244 ms a tick, and its event loops 82, for only 4 MB. That follows packets, and [most frames](frames.md) are now probes and results.
An idle cluster here sent 534 segments a second, of which 197 were bare acknowledgements. One connection for both directions might spare half of those, or about 4% of such a server by count. It was not built.

## What is left, by method

Five servers of d8e8f431 in their third minute took 123 ms a second under async-profiler. The compilers had 19 of that, and the kernel 25, of which 14 were going to sleep and waking.

| Work | ms a second | Why it stays |
| --- | ---: | --- |
| The network's loop | 30 | Beats every 50 ms find a fault in 300. The detector's own step is 4.4. |
| Raft: appends, applying, tending | 28 | An empty tick is still sealed, synced and applied on every replica |
| Draining | 8 | Slower samples would find a sick server later |
| Steering | 6 | Nearly all is the control leader's |
| The log's loop, the tick driver and results | 11 | |
| The ledger, twice a second | 5 | It is how an old disk gives itself away |
| The memory account | 4 | |

No method of ours has more than 3. Comparing two small records takes 15 µs, since nothing stays in a cache between wake-ups. So 40 would need the ticks to stop while no positions come, and heartbeats to slow down. Neither was built.

Two things could go without meeting any fault later. Two clusters of three servers ran side by side on four cores, twice, and were measured from second 90 to 130. The host was busy, and all figures are twice the usual or more.

| Change | Thread | Before | After |
| --- | --- | --- | --- |
| **The control leader rests for 100 ms, or until the next tick,** while all servers are up and none drains. A verdict, a leader's claim or a drain wakes it. | Steering | 16.3, 12.1 | 7.0, 5.6 |
| **A server counts its leads three times a tick, not twenty,** and reads older traces only after a late one | Draining | 19.8, 13.3 | 16.8, 10.9 |
| Both | All | 317, 233 | 308, 227 |

That is 3%, and within the noise of the whole. Leaving the interpreter after 128 calls was tried again beside the first pair, and gave 306.

The first 30 s were 17.4 and 20.6 core-seconds in the second pair, with heaps of 600 MB. [Touching the heap](a-settled-heap.md#the-part-that-was-never-touched) had 2 of them. On a host that must first back the pages, it takes 3 for each gigabyte of a larger heap.
