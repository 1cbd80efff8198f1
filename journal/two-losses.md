# Two losses for the price of one

**Problem.** With [five replicas](five-replicas.md), two servers that fell silent together or seconds apart cost the fault test 2 to 4 ticks of results, and 1 to 1.7 of positions. The goal is one tick.

## Who lost the positions

The test's own senders did. We followed each refused batch of a run: 13 of about 15 had gone twice in a row to a silent server, up to 30 s after its loss, and the second try waits 3 s. The test also never repeats one batch in four.
The Java client repeats elsewhere after 250 ms, and avoids a silent server until it answers. So the figures below are from `bench`, which uses it.

## The timeline

Two of five servers are cut off at once, and one is the control leader. Times are ms after the cut, from the survivors' logs: two such cuts before, and one after.

| Step | Before | After | The limit, and why |
| --- | ---: | ---: | --- |
| Followers find the leaders stalled | 240 to 310 | 270 | 150 of silence, and 80 for an answer |
| The last shard has a leader | 540, 780 | 410 | That, and three round trips with a sync |
| The two are called lost | 1,800 | 330 | 350 of silence, less the wait for a beat |
| Their regions have heirs | 2,130 | 640 | That, and the 300 that [a stall is given](own-results-first.md#a-stall-is-not-a-crash) |
| A feed that was on one of them has its event, in ms after the close | 2,330, 2,870 | 1,200 | 500 of silence and a resume |

Five things still assumed one loss.

| Cause | Change | Its own gain |
| --- | --- | --- |
| A second silent server within 10 s was taken for overload, and awaited for 1.5 s | As many may be lost at once as admission plans for: two with five replicas | 1.5 s in the third and fourth rows |
| A resume waited up to 3 s for two silent servers that might hold both copies of a result. With five replicas there are three. | `RollCall` counts the copies | The last row. It had made every result of two ticks late, though two thirds needed nothing of the lost servers. |
| Each round of an election's survey waited 150 ms for the other silent voter | It ends once a majority has answered and the rest are quiet | The second row, from few samples |
| A feed that left a silent server could choose the other, and waited 500 ms again | After 250 ms with no answer it asks a third too | Not timed. It is the likely cause of the 1,200 ms, which is from before this change. |
| Of two that were called lost a step apart, the second could inherit from the first | A server that is lost inherits nothing | Found by reading, and not timed |

With three replicas only the last three apply. A server that had asked for patience, since it had stalled or its cores were full, is still awaited for 1.5 s.

## What it costs now

In ticks' worth of results, with `benchmarks/pinned.py --init=--replicas=5 --faults cut:control:6+0+cut:shard:6,...`. Each cell is one fault. The machine was busy with other work.

| Load and servers | Build | Together | 0.6 or 3 s apart | A pause of 10 s, then a loss | Positions refused |
| --- | --- | --- | --- | --- | --- |
| 30,000 vehicles; five share four cores | Before, two teams | 2.0, 0, 0.14, 0, 2.0 | 0, 0 | 2.0 | 0.19, once |
| | After, one team | 0, 0, 1.0, 0, 0 | 0, 0 | 0 | None |
| A quarter of the city; five of one core | After, one team | 0.48 | 0.83 | Not run | None |

The first row's data was on a shared disk, and the others' in memory. Its pause and loss had two elections that ended in the same millisecond, 1.8 s after the loss, so we suspect that disk. It was not traced.

A power cut that one of five does not survive was exact again after 8 s, in the fault test on eight cores. On four cores of a busy host it took over 20 s, of which 17 passed before the control group had a leader.
With [a patch that shortens the replay](backlog-on-busy-cores.md#a-tenth-of-a-core) it had one after 8 s there, and positions were saved after 17. But that cluster was not well in two minutes.
Thirty replicas, the test's clients and the compilers kept the cores full, so matching, which yields to them, got a fortieth of a core on each server. That was one run, at a host's load of 70.

**The limit** is what needs the lost regions, for as long as nobody holds them. That was a third of the results in these runs. A loss costs that much if its recovery comes too late for a tick's search, and otherwise nothing.
What stands in the way of less is the heirs' cold search, which overran the next tick on servers of one core.

## One team in the fault test

Under the fault test's light load, five servers had two teams at nearly every fault of `--faults all`. A second team hides a slow recovery.

| Option | Against it |
| --- | --- |
| Three servers | Many faults need five |
| A load so heavy that no team forms | It depends on the machine, and the oracle would take hours |
| **`-Dtailwatch.teams=1` for the servers, and a column `teams` in the report** | It is a switch that no user should need |

**Tests.** `TwoLossesTest`, `ThirdCopyTest.aSubscriberThatResumesDuringATick…`, `SubscriptionTest.aFeedAsksAThirdServer…`, and `SteeringTest.oneThatIsLostAMoment…`. The shorter survey only saves time, so no test fails without it.
