# A stream's backlog on busy cores

Status: one cause is fixed, and the test still fails on four cores.

With five servers and the load on four cores, `tailwatch faults --seed 31 --faults majority-down,long-outage` reports `HELD_UP`. On ten cores a long outage passes.
A feed that resumes 150 ticks back has 1.25 s from when its server first takes a query.

## Where the time goes

We logged each job of `PastWorker`, and profiled the servers' first 14 s. The cores were nearly full: the compilers had 31%, the event loops 18% and the replay of the logs 12%.

- **The worker rested for time that it had not used.** Jobs took under 10 ms of CPU, mostly 0 to 2, but up to 157 ms by the clock, and it then rested as long again. Each job also changed threads twice.
  Jobs queued for 150 to 700 ms, twice for each batch.
- **The first collection** comes a few seconds after the control group's first tick. It stopped three of the five servers for 260 to 705 ms.

## What was done

The worker runs jobs until it has used 5 ms of CPU, and waiting for a core counts as rest. It still gets half a core at most.

| One run each | From the first query to the backlog's end |
| --- | --- |
| Before, with the profiler and the logging | 2.4 s |
| Before, in three earlier runs with other faults | 1.3, 1.7 and 1.6 s |
| After | 1.9 s, in which the server stood still for 422 ms |

So these runs show no gain, though the waste is plain in the log.

| Not tried | Why |
| --- | --- |
| Refuse streams until the server is ready | It spares a client some seconds of silence, but the backlog would meet the same full cores. |
| Stay unready until the backlogs are written | It would delay positions and queries for the sake of old, mostly empty events. |
| Start the warm-up a few seconds after readiness | It had 1% of the samples, but may bring on that collection. It is the next thing to try. |

## Where it stands

| Command | Cores | Passed | Notes |
| --- | ---: | --- | --- |
| `--faults all`, at d54a8ef5 | 8 | 1 of 1 | 61 steps, nearly all with two teams. The backlog took up to 0.6 s. |
| The three zone faults, with one team | 8 | 1 of 1 | |
| Seed 31 | 4 | 1 of 5 | `HELD_UP` alone. The slowest feed took 1.0 s when it passed, and 1.4 to 1.7 s when not. |

It passed when the first query was taken 9.5 s after the start. In the others that took 11 to 16 s, on a busier host.

**The backlog is not the cost.** On free cores a cold server writes 150 ticks of such a feed in 0.1 s. But five starts keep four cores full for over 20 s: the compilers have 30%, the event loops 18%, Raft and the control log 25%, and streams with their workers 6%.
Each of a backlog's dozen changes of thread then waits for a core, and its second batch also waits for every other server. One of those stood still for 626 ms.

| Tried or weighed | Outcome |
| --- | --- |
| Encode a made-up backlog while the first subscribers are refused | Built. The real one then took 110, 24 and 43 ms of CPU, against 75, 41 and 49, and the test still failed. Taken out. |
| Find out beforehand that nobody has the outage's results | Not built. The last few ticks must still be asked of every server, by the same limit. |
| Let only the optimising compiler yield | Not built. A thread cannot take its priority back without a privilege, so every later compilation would wait behind matching. |

The control group's leader also comes 3 to 4 s after its election, in which each voter replays the last 10 to 20 s of the test's query changes in cold code: 0.9 s of CPU.

## A tenth of a core

"The backlog is not the cost" was wrong. We then read each thread's wait for a core from the kernel, and logged the clock and the CPU time at each step of a batch.
In those seconds 30 to 45 threads want the four cores, so every step takes ten times its CPU time, or more. At the rate of 17 ticks, a feed's 165 take about 60 ms of CPU in cold code, and a server has one to three such feeds.

| Of 38 core-seconds, in five servers' first 11 s | |
| --- | ---: |
| The compilers | 13 |
| The interpreter, mostly for timers, requests and the logs' replay | 14 |
| Compiled code | 3.5 |
| The kernel and the JVM | 7.5 |

The first three of these changes are in `benchmarks/one-batch-backlog.patch`, and the fourth in `newer-checkpoint.patch`, with their tests. They are not in the product, since the test does not pass with them.

| Change | Its own gain |
| --- | --- |
| Ticks with the same queries and no results are sorted, packed and encoded once. The next tick's JSON is a copy with its number changed. | Encoding 105 ticks takes about 1 ms of CPU. Seventeen took 4. |
| Servers tell each other their first tick with results. What lies before counts as light, so a backlog is one batch. All are still asked, so a wrong guess changes no answer. | One batch in place of three. The run before it failed only in a third batch. Not timed on a quiet host. |
| A fetch reviews only ticks that somebody has searched, and asks for none that is too old. | The single batch had made each review, every 30 ms, pass over 170 ticks. Not timed. |
| The control group's checkpoint is saved once it is encoded, and not a round later. | A restart replays 5 s of its log on average, not 15. The time to a leader varied too much with the host to show that. |

| Tried or weighed | Outcome |
| --- | --- |
| The compilers at nice 4, and at 10. We expected each other thread's share to double. | The cluster never became well, in one run each. The timers' code stayed in the interpreter, and filled the cores by itself. |
| No management bean for each replica | It starts the JVM's bean server, for 90 ms of CPU before any replica opens. Taken out again, since the heap's growth starts that server too. |
| Refuse backlogs until the cores are free | Not built. The test would allow it, but a subscriber would wait 15 s in place of 1.5. |
| Take the others' first ticks as proof, and ask nobody | Not built. The newest overdue ticks must be asked for anyway. |

These single runs of seed 31 on four cores all failed. Other work shared the host, and its load is the largest difference between them.

| Code | Host's load | First query, s | Events held up | Notes |
| --- | ---: | ---: | ---: | --- |
| Before | Not read | 16 | 95 | |
| The first and fourth change | 70 | 12 | 6 | One stream's third batch |
| And the second, with [the heap's margins](a-settled-heap.md) | Over 100 | 19 | 547 | The JVM's training had timed out before any traffic |
| All | 275 | 24 | 112 | Also `NO_RECOVERY`. A JVM's start took 1.7 times the CPU. |

We then ran eight at once on the host's 32 cores, four without the patch and four with it. That was a mistake: a host that is full makes every core slow. Seven failed with `HELD_UP` and `NO_RECOVERY`, and the eighth was stopped unfinished.

| | Events held up | The first start was well after, s | First query after the long outage, s |
| --- | --- | --- | --- |
| Without | 32, 14, 91, 822 | Never, 24, 24, 21 | 36, in the one run that got there |
| With | 37, 104, 112 | 36, 42, 55 | 18, in the one that was stopped |

The patch also adds JSON streams to the JVM's training. We suspect that of the slower first start, which was not traced. The next comparison should leave it out, and run one or two at a time on an idle host.
With `all-down` alone, each failed its one run on a busy host. An hour earlier the old code had passed twice.

**What stands in the way.** A batch still waits for four other servers, and one of them is often in its second young collection: 30 to 90 ms of CPU, and 100 to 600 by the clock.
Heartbeats share one thread with all traffic between servers, so that thread too stands still for 400 ms at a time, and leaders are replaced for it. Touching the heaps' margins took 5.5 core-seconds of a restart.
Timers' code runs 4 to 40 times a second, and the JVM first notices a method after 1,024 calls. Compiling it sooner is the next thing to try.

## On cores of its own

A full host had hidden what those changes do. We gave each run four virtual cores of its own, on a host that was otherwise busy.
We also timed each stream's backlog from the history, since one run's verdict says little.

**No single cost fills the cores.** About 100 requests a second keep all four busy for 30 s after a restart. By async-profiler, 10 to 25 s after the start:

| Of the servers' samples | |
| --- | ---: |
| The interpreter | 31% |
| The compilers | 24% |
| The JVM's own code, stubs and adapters | 19% |
| The quick compiler's code | 12% |
| The kernel | 7% |
| Optimised or inlined code | 7% |

The dearest part of the product was the control group's state machine, with under 5%. So we tried compiling sooner, with one run of `all-down` each. None broke a promise.

| Flags | Well after the first start, s | After the restart, s |
| --- | ---: | ---: |
| As shipped | 7 | 25 |
| A method is noticed after 128 calls, not 1,024 | 11 | 25 |
| That, with no delay for untrained methods and higher thresholds for the optimiser | 17 | 23 |
| That notice, and no optimising compiler at all | 4 | 16 |

Noticing sooner only moves the time into the quick compiler. The last row still filled the cores, and would leave matching slow for good. So no flag has changed.

**The backlog was three batches in a row:** the ticks that are too old to keep, the 50 that weigh a batch, and the rest. Each took 0.1 to 1.2 s, and one stall in any of them was enough.

| Seed 31 | Median backlog, s | Each run's slowest, s | Streams over 1.25 s | Runs that passed |
| --- | ---: | --- | ---: | ---: |
| Without them | 0.97 | 1.92, 2.19, 1.15 | 6 of 21 | 1 of 3 |
| All four changes, beside the last two of those | 0.46 | 0.53, 1.41 | 1 of 14 | 1 of 2 |
| The first three, on later code and with nothing beside them to compare | 0.7 | 1.46, 1.37, 1.18 | 2 of 21 | 0 of 3 |

No run had `NO_RECOVERY`: each was well 21 to 27 s after the outage. That was seen only on a full host.

After the first pair we took the patch for the cure, and brought it up to date. It does shorten the usual backlog. But the limit is on the slowest event of a run, and that gained too little for 500 lines on the way out, so it stays a patch.

**What stands in the way.** One batch still takes 0.2 to 1.1 s to its first event, and up to 0.8 s more to its last, where other streams of the same moment take 0.1 s. We did not tell the server's writing from the test's reading.
Nor is it only the long backlog. The last run's one breach came after `majority-down`, 22 ticks into a resume, at 1.34 s.

**Test.** `DeliveryTest.streamsThatAreFarBehindDoNotRestAfterWaitingForACore`.
