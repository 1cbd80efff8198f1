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

**Test.** `DeliveryTest.streamsThatAreFarBehindDoNotRestAfterWaitingForACore`.
