# What a server costs with no load

An idle server took a tenth of a core or more, and its first 30 s took about 20 core-seconds. Forty servers pay that forty times. The goals were 0.04 and 8.
**Both are missed.** Wake-ups fell by over a quarter, but idle CPU time did not fall measurably, and the start fell by a tenth. Overload sends a fifth of the scouts, and no large frame holds up heartbeats.

`benchmarks/threads.py` gives CPU time and wake-ups by thread. Unless a table says otherwise, a figure is one run of five servers with TLS on four cores of a shared virtual machine.
Its speed changed by half between runs, so only the counts compare.

## Where it went

A wake-up cost 0.1 to 0.2 ms, whatever it found, and the profile was flat: the kernel had a fifth, the compilers a fifth and the interpreter a tenth.
So we cut wake-ups, and tuned no loop. That was [mostly a wrong guess](#side-by-side). These are of the second minute.

| Threads | ms a second, before | Wake-ups a second, before | After | By |
| --- | ---: | ---: | ---: | --- |
| The network | 27 | 201 | 159 | Steps at the same moments |
| The log | 10 | 91 | 47 | `Poller` |
| Ratis's own | 7 | 70 | 32 | `CommitSignal` |
| Steering | 6 | 51 | 14 | `Poller` |
| The control view | 2 | 44 | 8 | `Poller` |
| The tick driver | 3 | 29 | 15 | `Poller` |
| Our threads for Raft: tending, appending, the ledger | 19 | 128 | 129 | |
| Draining | 5 | 20 | 20 | |
| The compilers | 22 | 36 | 35 | |
| All | 116 | 771 | 563 | |

Each change has threads of its own, so its row is its gain alone.

- **`Poller`.** Pure events were the first plan. But these loops also wait for times, gossip and Ratis's state, and one forgotten event is a stall that no test may find.
  So a loop says for how long it has nothing to wait for, and rests that long, or 250 ms at most. Any verdict or change of a leader's claim wakes it at once, and it then polls at its old pace for 2 s.
  A fault that makes such news is met no later than before. The control leader [rests only while all is well](an-idle-hour.md#what-is-left-by-method), and the log and the regions never do on the manual clock.
- **`CommitSignal`.** Ratis's applier forgets a signal that comes between its look and its wait, and so looks every 100 ms. That could also hold a commit for as long.
- **Steps at the same moments.** The detectors step at multiples of 25 ms of their wall clocks, so a neighbour's beat finds the thread awake. With clocks that differ, only that gain is lost.

Without the applier's 100 ms, `DeadVoterTest` failed 4 times in 12, on a bug that the wait had hidden. A starting server only suspects those that it has yet to meet. It took their groups for down, and was ready before it had caught up.
A group now counts as down only when its voters are lost.
The rests also broke two tests. One's fake sent no verdicts. In the other, a shard that was back still counted as absent until the next look.

### Side by side

9e39160a and the build with these changes ran at once on the same four cores, and the newer was 33 s younger. It also has teams, and tells followers of each seal, which adds appends.
These are of the same minute, about five minutes after the start.

| ms a second | Before | After |
| --- | ---: | ---: |
| The five rows with `Poller` or `CommitSignal` | 26.5 | 15.9 |
| The network | 25.2 | 24.0 |
| All else but the compilers | 34.7 | 38.7 |
| The compilers | 9.1 | 16.4 |
| **All** | **95.5** | **95.0** |
| Wake-ups a second | 730 | 532 |

The wake-ups that went were the cheap ones, in compiled code that ran often. Those that are left do a tick's work, or run so seldom that their code is cold, and cost up to 0.4 ms.
No quiet machine was measured, and nor was the cost of a position.

| Not done | Would save, by count | Why not |
| --- | --- | --- |
| Beats every 100 ms on five servers, as on more | Half of the beats | A stall of 250 ms could be suspected, against 300 |
| Raft's heartbeats half as often | About 50 wake-ups, in idle groups only | A follower counts as keeping up for 1.5 s, which takes up to four heartbeats |
| No Raft heartbeats in a quiet group, on the detector's word | About 100, since each crosses ten threads | The next thing to try. Handovers, readiness and Ratis's timers all go by them. |
| Slower samples for draining | 15 | A sick server would be found later |

## Overload fed itself

Every slow link sent a scout by way of a third server every 25 ms. Now each scout waits as long again as the last, and a server begins two checks a step at most. A detour that works is renewed as before.
A limit on the scouts under way was rejected: those to one paused server would use it up for a second.

Sixteen servers shared six cores, with 40,000 vehicles. Half had the old rule, in the same cluster. These are means for one server over the worst 50 s.

| A second | Echoes | Scouts, of four frames each |
| --- | ---: | ---: |
| Before | 39 | 145 |
| After | 17 | 29 |

## What heartbeats wait for

In that run the detector's steps were often over 25 ms late. The network thread had been running for 5% of that time, so it waited for a core and not for its own work.

| Option | Outcome |
| --- | --- |
| A slice of 0.3 ms for that thread, by `sched_setattr` | No gain: 58 late steps in 10 s, against 65. It had used up its share of the cores, and a short slice adds none. |
| A thread and a connection for beats alone | Not built. They would no longer try the way that the data takes, and a server whose network thread hangs would count as up. |
| A higher priority | Not built. It needs a privilege, and lowering all the rest gives way to every other process. |
| **Large frames go a megabyte at a time** | Built. A region's paths or a snapshot were copied and encrypted in one turn of that thread. |

One reply under TLS between two servers in one process, ten times each after a warm-up. The wait is the longest gap of a timer of 2 ms on the sender's network thread.

| Reply | The wait before, ms | After | The call before, ms | After |
| --- | --- | --- | --- | --- |
| 24 MB | 7 to 32 | 2 to 13 | 24 to 59 | 17 to 46 |
| 100 MB | 63 to 115 | 4 to 11 | 150 to 231 | 60 to 102 |

The call is quicker too, probably since the receiver now works beside the sender. On full cores heartbeats still wait, like every other thread.

## The start

| Core-seconds in the first 30 s, on a map of 30,000 intersections | |
| --- | ---: |
| The warm-up, and about two thirds of the optimising compiler, which are for it | 5.5 |
| The rest of both compilers | 4.3 |
| `main` | 1.8 |
| The network | 1.7 |
| Touching the heap, on a new server only | 1.0 |
| All else | 3.8 |

The shares of the compiler are from its log. So 8 is out of reach with a warm-up, and [without one](warm-up.md) a first load is stale for three ticks. It stays.

| Change | Outcome |
| --- | --- |
| No Bouncy Castle | Kept. The training made its certificates in the JVM that it recorded, so every server checked two signed jars before `main`: 0.55 s by the log of loaded classes. |
| Keys in memory are not hashed 10,000 times | Kept. About 0.1 s of `main`, which is within the noise. |
| After an outage the warm-up waits 10 s, or for real paths | Kept. It began just as the clients came back. It was not timed alone. |
| Thresholds four times as high for the optimising compiler | 1.5 to 2 core-seconds less on that map, and none on a small one. Not kept: what it saves is the warm-up's effect. |
| Ten times as high for loops only; no trained profiles | No gain |

In turn, three times each, the first 30 s took 20.1, 20.1 and 18.5 core-seconds at 9e39160a, and 17.7, 18.1 and 17.6 after.

A start under load is no slower. Three servers of one core had 100,000 everyday vehicles and 2,500 queries. Each column is one run, in ticks' worth, and the later build has the other changes of those days too.

| | 9e39160a | After |
| --- | ---: | ---: |
| Results lost when a shard's leader crashes and returns | 0.35 | 0.20 |
| Results lost when all crash | 43.8, and still stale at the end | 27.2 |
| Positions refused then | 15.2 | 15.1 |

## The fault test

`tailwatch faults --seed 31 --faults majority-down,long-outage` on four cores gives a feed 1.25 s for 165 ticks, just after five servers have started.
[That bug's entry](bugs/results/backlog-held-up-on-a-cold-server.md) has the earlier causes. Every failure below is `HELD_UP`, and nothing else.

| Added | Passed | Notes |
| --- | --- | --- |
| No stream while the queries are being replayed, and no batch for one lost tick | 0 of 1 | 1.8 s late. Three or four batches in a row, of 0.3 to 1 s each. |
| The start's changes | 0 of 2 | 1.6 and 1.4 s. `long-outage` alone passed once, while the machine was quieter. |
| All kept ticks in one batch, and a long wait for a core counts for `PastWorker`'s later rests | 0 of 2 | Two batches. A build of ours shared the cores for part of both runs. |
| Frames in pieces, with teams | 1 of 1 | The slowest feed took 1.4 s from its opening, part of which the test excuses. |

So it can pass, with no margin, and the bug stays open. The cores are full in those seconds, and each server also stops once for a collection of 170 to 320 ms.

On eight cores the last build passed these, once each, and the backlog took 0.3 to 0.6 s: `long-outage`, `majority-down`, `all-down`, `restart:control`, `kill:shard`, `pause-300ms:shard`, `slow-start:control`,
and `rolling-restart`; and at the control leader `cut-link`, `pause-5s`, `slow-link`, `slow-cores`, `isolate`, `mute`, `deaf`, `suspend` and `clock-leap`. They were four runs. The rest of `--faults all` and the zone faults were not run.
