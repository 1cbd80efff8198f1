# A gateway's last word

> **Partly overturned.** A stalled leader is now [replaced](quick-elections.md), and the client [hedges](hedged-positions.md) near a close.

A position is in time if it reaches its gateway before the close. The gateway holds it for up to 100 ms, and sends its last 25 ms before the close. But a leader sealed by its clock alone, with 10 ms more after a stall of its own.
So a pause of 50 ms at either end had a whole round refused. On twenty machines that is 0.08% of a tick each time, and all refusals together may be 0.01%.

| Option | Verdict |
| --- | --- |
| Send the last positions sooner | More and smaller rounds in every tick, and a longer pause still beats it |
| Wait longer after a stall | Any fixed time is too short for a backlog or wasted without one, and it does nothing for a gateway's pause |
| Every gateway tells every leader that it has sent all | Built first. On a hundred servers it made 60% more calls, and `RoundsTest` failed. |
| **Only gateways that get positions in a tick's last 200 ms do** | Built |

The word follows the positions on their connection, and promises another for the next tick. A leader waits for those that were promised, for at most 100 ms from when it notices the close. A word that comes later than that promises
nothing, so a slow link delays one seal and not all. The wait is mostly free, since a server that has paused holds up its own region as long. Nothing that reached a gateway after the close is accepted.

| Run | Before | After |
| --- | ---: | ---: |
| Saved, with a server stopped for 100 to 500 ms every other tick | 99.88% | 99.96% |
| The same, without each run's worst tick | 99.95% | 99.97% |

That is five servers on three shared cores with 60,000 vehicles in batches of 100, one run of 70 ticks each. All results were on time in both. The load is far too small to say that the full one meets its goals,
and two runs at full size measured only the other work on that machine.

**What it costs.** With three of twenty servers robbed of half their time, the median seal ended 100 ms late in about two ticks of five. Once those [gave up their clients](ten-cities.md), it was 34 ms on average.

**What is still refused** went to the stalled server itself in the 200 ms before a close, which is how long the client waits before it tries another.

## Why a stalled leader is still awaited

An election after 140 ms would seal up to 200 ms sooner. But a stall of at most 500 ms makes results late only if the rest of the chain takes over 290, and the stalled server's own region, with all that probes it, is as late either way.
Each such election also leaves a server with two leads for five seconds. It was not built, so a seal waits for a stalled leader as [before](stalls.md), and probes for a stalled region.
