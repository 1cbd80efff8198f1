# Ten cities on twenty machines

> **Partly overturned.** Stolen time no longer drains a server: see [shares-by-time](shares-by-time.md).

## The question

Are ten clean cities, 20M vehicles and 500,000 queries, 99.9% on time from the 20th tick on 20 servers of 4 cores, with 99.99% of timely positions saved? Are they on 12?
If not, which step on which server makes ticks late, and what refuses positions? One machine cannot say: it holds a like load for each server on five at most, and every step waits for the slowest of all.
The smallest cluster that can is the twenty, with four senders of 8 cores. Twelve of the same machines answer the second question.

A like load on five pinned servers used 7.4 of their 20 cores, but was only 86% on time, on a machine whose load average was 54. So it was not first shown to hold there.

## The runs

**Neither size meets the goal.** These are one run each on the same virtual AMD EPYCs, of 70 to 100 ticks after 20. Their network is a tunnel that takes about 0.7 of each server's cores.

| Build | Servers | Vehicles | On time | Saved | Cores | Time taken by the three worst hosts | Samples |
| --- | ---: | ---: | ---: | ---: | ---: | --- | ---: |
| A | 20 | 20M | 74.4% | 98.77% | 35.5 | 50%, 41%, 38% | 0 |
| B | 20 | 20M | 99.19% | 99.93% | 29.1 | 52%, 41%, 13% | 10 |
| C | 18 | 20M | 95.9% | 99.61% | 28.2 | 33%, 29%, 12% | 8, by three of the four senders |
| C | 11 of 12 | 20M | About a quarter | | | | 0 |
| C, with 10.8 GB of heap | 12 | 20M | About half | | | 16%, 9%, 7% | 0 |
| Nearly C | 12 | 10M | 100% | 99.992% | 13.5 | 12%, 11%, 9% | 0 |

A has [the last word](the-last-word.md). B adds the changes below, cheaper matching and a balancer that moves fewer paths, so no change has a gain of its own here. C has the two corrections.
No sample was wrong. Two machines were lost before C could have twenty. The twelve were those with the best hosts just before, and *about* is from every tenth tick. The last row was meant to be the full load, but two senders missed its start.

| Critical path, mean ms | start | seal | serve | load | search | The rest |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| A, whose searches were cut short | 551 | 20 | 135 | 394 | 59 | 93 |
| B | 90 | 47 | 51 | 156 | 211 | 126 |
| The limit: a sync and a round trip, or the step's CPU time over four cores | 0 | 5 | 5 | About 25 | About 45 | |

## What made ticks late

| Finding | Change |
| --- | --- |
| One region that asked late made every leader's `serve` late. A slow server then saw nothing unusual in its own. | Only a read that waited for the seal is traced |
| A server kept its lead for 30 ticks however slow it was, in case its code was cold | A lag of 250 ms counts from the start |
| A server with half of its time kept its region, and 6% of results were stale in every tick | It gives up its region and clients if it loads twice as late as the median in three ticks of five, is slow in some other way too, and the others have time. A hot region alone is late as well, and must stay. |
| Late timers did not single out the robbed servers in time, while the kernel's count of stolen time did: 38% to 50%, against at most 13% | Three tenths stolen in two seconds, and twice the median, is enough by itself |
| A region waited for its slowest fetch until the next close. It then had no plan, and dropped the other shards' replies too. | A shard that has not replied by two thirds of the tick is left for the next pause |
| A new trip's window took 68 bytes, and its first point was read with several serial cache misses | About 10 bytes, and reads in the table's order. The start's gain was not measured alone. |

**Two corrections.** Stolen time was first counted against busy time. An idle machine loses much of that in waking, so three servers of twelve gave up their regions before any load came.
And only two of twenty could give up a region, the lower ids first. The slowest kept getting its own back, which was half of B's loss after tick 22.

## What is left

- **The start.** Ticks are mostly stale until the 14th, and some until the 22nd. Ticks 20 and 21 were over half of B's loss. The compilers take over a fifth of the first five ticks' CPU time.
- **Slowness moves.** Another host was slow every minute. A drained server seems well once it has no work, returns after 10 s, and costs ticks again. Its leads go to a fixed successor, which in C had three, and was then the slowest.
- **Refusals** come in ticks whose seals did not wait, so those positions most likely reached their gateways after the close. They gather in the ticks that fetch and key.
- **Twelve servers admit only 18M vehicles** with the default heap. At that limit a leader looks up every refused vehicle among the riders, and admission took 14% of the CPU time. With more heap their cores were about three quarters busy or stolen.

## Reads

`log.HandoffBenchmark`, with 1M vehicles and 20 regions, gives a leader's CPU time a tick. Reading scattered points in runs took fetches from 13.8 ms to 11.8, in one pair of runs. Steps took 18.0 and 19.5, and keys 20 in both.
A reply is now shared among the cores, and so is its loading; that was not timed. All of this is about 4% of the country by day, and `load` is mostly the sliding of sketches.
