# Waiting for the compilers

After a restart of all, ten servers [saved everything after 39 s, and were 95% on time after 62](runs/a-lost-zone-at-the-limit.md). The goal is to be on time within ten ticks of saving.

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
