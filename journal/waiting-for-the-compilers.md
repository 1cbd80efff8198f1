# Waiting for the compilers

After a restart of all, ten servers saved everything after 39 s, and were 95% on time after 62. The goal is to be on time within ten ticks of saving.

## Where the seconds went

Three servers of two cores, with 900,000 vehicles and 22,500 queries by day and 70 ticks of log. One run, in milliseconds a second for one server. The cores were full for 49 s.

| Seconds | What ended | Quick compiler (C1) | Optimising (C2) | Event loops | Applying the log | Matching | Touching the heap |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 0 to 3 | The JVM's start, and opening the logs | 210 | 400 | 110 | 0 | 40 | 150 |
| 3 to 9 | The replay, and most elections | 170 | 150 | 280 | 780 | 50 | 30 |
| 9 to 15 | The senders' backlog; all is saved | 270 | 240 | 380 | 230 | 10 | 40 |
| 15 to 28 | The windows are read, and searches are cold | 290 | 310 | 240 | 190 | 250 | 180 |
| 28 to 45 | 95% are on time | 300 | 480 | 200 | 130 | 340 | 70 |

The data needs about 3 core-seconds, and the same server used 90. What stood out was the quick compiler: 15 core-seconds, where a first start with the same load spends 4.

**It was searching its queue.** In a profile of another restart, 73% of its time was in `select_task`, which passes over every waiting method to choose one. It compiled 3,300 methods in 30 s, and the interpreter had half of all time outside the compilers.
Trained methods join the queue at their first notice, whatever its length. On full cores the compiler has a fair share, about a sixth of one. So the queue grows, each choice gets dearer, and the code that waits keeps the cores full.
[Rarer notices](quick-start.md#what-each-part-gains) had cured that only for a lighter load.

## Options

Two servers shared three cores, with 300,000 vehicles and 7,500 queries. Each cell is one restart, in seconds from the start. A run had four restarts, each with other flags and a longer log, on a busy host. Those marked P had a profiler in one server.

| Option | 99% saved | 95% on time | Notes |
| --- | --- | --- | --- |
| As it was | 35 (P) | Over 40 | |
| Notices after 128 calls, and busy methods may leave the queue too (`TieredOldPercentage`) | 26 | Over 34 | |
| That, and they leave after 5 ms without a call | 15 | 32 | It drops the optimiser's work too |
| That, with four optimising threads | 27 | Over 37 | They take the quick compiler's share |
| Threads wait for the quick compiler | 14 (P) | 28 | The queue holds one method for each thread. Its search fell to 2%. |
| That, with notices after 128 calls | 16 (P) | 31 | The interpreter had 2.5 s, against 5.3 and at first 14 |
| That, without the trained profiles | 18 (P) | 34 | |
| Notices after 128 calls, and matching's threads also wait for the optimiser | 15, 15, 14 | 24, 26, 24 | Such methods go first, and a waiting search leaves its core to the compiler |
| That, and the warm-up starts at once | 22 | 33 | [Again](power-cut.md) it delays saving |
| **Waiting for the optimiser in the log's and the paths' loops too** | 14 | 23 | |

Waiting for the optimiser [once lost on forty machines](warm-up.md#the-compilers-turn), since it never ended and each recompilation stopped a search. So these are directives, which a running JVM can drop.
They hold from when a server listens until its warm-up ends, or for 15 s more if real paths ended it. Added before it listened, they delayed that by a second or two.

## Old and new

The same rig, with the last row's directives and the notices left rare. One build restarted with and without them in turn, in two runs on new seeds. The host's load fell from 70 to 9 meanwhile. All 16 samples equalled the oracle.

| | 99% saved, s | 95% on time, s | Refused, in ticks' worth | Results lost | Core-seconds in 30 s |
| --- | --- | --- | --- | --- | --- |
| Without | 21, 22, 12, 42 | 38, 39, 21, over 45 | 15.7, 19.8, 10.4, 28.0 | 35.7, 35.9, 19.6, over 45 | 41 to 43 |
| **With** | 17, 13, 18, 11 | 36, 28, 33, 25 | 14.0, 11.4, 13.7, 10.3 | 34.6, 25.2, 31.0, 23.7 | 41 to 43 |

It removes the collapse, but the best restart had no waiting. **The goal is missed:** results followed saving by 14 to 19 ticks. With notices after 128 calls that was 9 to 11, on a calmer host.
On a full host the usual notices saved after 19 and 23 s and the early ones after 24, so the flags stayed. They are the next thing to compare on a quiet one. Nothing here ran on separate machines.

## What it costs

**A new cluster is worse off with it,** so only a server that has a data folder waits. One server of two cores met 200,000 named vehicles 15 to 19 s after its start, during its warm-up. Each figure is one run, in ticks' worth.

| Build | Refused as late | Stale |
| --- | --- | --- |
| **As it was, and is** | 0.01, 0.01, 0 | 1.0, 1.0, 1.9 |
| Waiting | 1.30, 0.42, 0.61 | 4.3, 0.8, 2.9 |
| Waiting, and the warm-up also hashes names and saves | 0.02, 0, 0 | 2.7, 3.1, 3.0 |
| That, and the heap is touched at full speed only after the warm-up | 0, 0, 0.44 | 4.2, 2.9, 5.0 |

A first request needs many methods, and waits for them one after another. So the same cost may meet a restarted cluster whose load returns only during its warm-up. That was not run.
The last two rows are `benchmarks/named-warm-up.patch`. They were not tried without the waiting, where this load leaves nothing to gain. The patch also trains on names, but the training ran out of time before those.

| Case, one run each | With | Without |
| --- | --- | --- |
| A zone of one server returns, on three of two cores | No result lost, in three returns | None, in one |
| The fault test's five servers on four cores, side by side: well after `all-down`, s | 38, 51 | 35, never |

We first read the fault test as a regression, from 46 to 49 s against 27 in successive restarts. But each of its restarts replays more changes of queries than the last, and the host was busy.

## What failed

- **Touching the heap by writing to it,** so that the process can map memory meanwhile. A new server was ready after 11 s and not 19, in one run each. But a heap below its limit is not all in one piece, probably since the cache's objects lie at the top, and the fault test's servers crashed.
- **Notifying the optimiser sixteen times less often** made the fault test no better, in three restarts. The one without the waiting never recovered.

## What stands in the way

- **The compilers need about 17 core-seconds** until results are on time, of 35 in all. JDK 25 caches no machine code.
- **The fault test on four cores** still fails as `HELD_UP`, with or without this. Its profile is as flat as [before](backlog-on-busy-cores.md#on-cores-of-its-own), and its five servers keep the cores full for 35 s or more.
- **An idle start.** A new server of two cores took 40 core-seconds in its first 30 s, of which the last ten had load. Touching its heap of 5 to 7 GB took 1.5 to 15, by whether the host had to back the pages.
- **A cold cluster with names** was refused nearly all of its first 12 ticks when `bench` had one busy core, while the servers used a third of theirs. So a cold sender alone can cause those refusals. The full city with names was not run again.
