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

**Test.** `DeliveryTest.streamsThatAreFarBehindDoNotRestAfterWaitingForACore`.
