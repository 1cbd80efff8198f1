# A whole cluster from one seed

## The problem

The fault test runs real processes, so a fault costs it a minute, its faults never overlap, and a failure cannot be repeated. The bugs that
remained needed two or three things to happen within a few milliseconds. With coordination rebuilt as state machines that are handed their
clock and network, it could run in one thread. [docs/testing.md](../docs/testing.md) says how that works.

## What it found

All of these had passed the unit tests. The rates are for the mix of faults at the time.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| **A wrong `no_path`** | 2 seeds of 2,500 | The live run searches a map's first tick under the next epoch, and a backfill under the tick's own, so one map gives a path two owners. A gateway counted "complete" regions from both, and concluded that nobody had the rider | Regions count together only under one map and epoch |
| **A restarted server never got ready** | 10 of 300 | A neighbour's first beat left out the announcements that the server's old process had confirmed, and the new one confirmed them all. It never heard who led a group | First: believe only beats meant for this run. That left the other direction, a late beat of the peer's old run (1 of 2,500). Now a beat says where its news starts, and nothing after a gap is confirmed |
| **A backfill hung until it was 100 ticks old**, and resumed streams with it | 1 of 300 | A region that restarted, or lost the barrier's reply, waited for regions that had gone on. The barrier knew who had passed only in the live run | A backfill's progress travels with the heartbeats too |
| **The manual clock stopped for good** | 1 of 4,000 | After a restart of all servers, one read an old view from a voter that was still replaying, began at a tick long published, and probed a server that no longer had a region. That clock has no time to give up at | A run skips what is published |
| **A lone client got 412** | 1 of 300 | A deposed leader gave out an old version. That was known, and thought to cost only a retry, but the Java client throws if a fault has also hidden an attempt's outcome | The version comes through the log, in the entry that readers share. The special request is gone |
| **A resume within 60 ticks got `incomplete` results** | 3 of 4,000 | After ten ticks with a result given up, nothing was computed again, so that a subscriber who moved under overload stayed live. A slow network counted too | First: count only a region's own unfinished work. That left true overloads breaking promise 3, so the rule is gone |

## Results

| Run | Commit | Violations | CPU |
| --- | --- | --- | --- |
| Seeds 0 to 9,999, of which 307 have over 10 servers | 7f0d8b5 | 0 | 1,460 s |
| Seeds 10,000 to 19,999, never run before | 6fba4e2 | 0 | 1,840 s |
| Seeds 0 to 9,999, with availability demanded | 13cbfea | 0 | Not recorded |
| 100 seeds of 40 servers and 13 shards, with 12 faults of any kind in 12 s | 7f0d8b5 | 0 | 550 s |

A seed takes 0.15 to 0.18 s once the code is compiled, on a machine that was busy with other work. The rarest bug above showed once in 4,000 seeds, so
200 are a smoke test, and a change of the coordination deserves a few thousand. 

Seven bugs are planted through the interfaces of the fakes, and each is caught by the ordinary seeds of at most five servers:

| Planted bug | Caught as | First seed |
| --- | --- | --- |
| A checkpoint claims the whole log | A replica's own check throws | 2 |
| A hidden outcome is reported as accepted | A lost position | 21 |
| A hidden outcome is reported as refused | A wrong result | 55 |
| A deletion ignores its version | An undone change | 0 |
| Lost results are never computed again | A starved subscriber | 3 |
| A server trusts its own clock | An early close, and a late result passed as exact | 21 |
| A closed port counts towards the majority | A minority's stream stays open | 21 |

Two more were tried and dropped. A replica that skipped five entries after a restore was never caught, and was harmless: a shard's checkpoint lies
over 100 ticks back. That also means that only the long runs restore a shard from far into its log. A failed proposal reported as never made was caught, but only at seed
113, probably because the gateway's retry usually hides it.

## Demanding availability

The checks asked only for three good ticks within a minute of the last fault. With every fourth tick made incomplete and refusing all positions, 197 of 197 seeds passed.
Now every calm tick must be whole, and either half of that bug fails each of the eight seeds that it is tried on. Windows were at most 12 ticks, so six seeds in seven had epochs of one tick; two in three now have longer ones.

We expected a flood of failures, and got none in 1,500 seeds. A simulated task costs the same whatever it does, so a region that is behind catches up for nothing. The check guards the
logic of recovery, and only real machines show its cost.

The rule for a reconnect had been "never `incomplete`". It is now "never `incomplete` if anyone has had the result", with a second rule that nothing waits. Both need to know who was away
when, so the injectors record that. The second rule's first form blamed three seeds in 3,000 for a pause of the control group: a server that returns with an empty disk cannot vote
until the other missing one is back too. On real processes it also blamed servers that had been launched but were still starting, so one now counts as away until it is well.

What the new runs found:

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| **A server with an empty disk never rejoined** | 1 seed of 6,000, as a gap of 4 s; for good in a scripted run | It knew only the founders, who had retired. The others believed, from its last run, that it had the newer list | A peer that is not up is always sent the list |
| **A full disk stopped a server** | 1 of 3 such faults, on real processes | Ratis closed a log under its own thread, and the handler for bugs halted the process | Such an exception fails only the replica |
| **A resumed stream was held for 1.4 s** | Real processes, short of cores | It waited for a starting server that had stalled | [The last to answer gets 250 ms](two-copies.md) |

## Fewer excuses

Each excuse had been widened until a run passed. Once results were copied before delivery and a cut-off server stopped calling ticks incomplete, they could shrink:

| Breach | Was excused by | Is excused by |
| --- | --- | --- |
| A delivered result is `incomplete` on a reconnect | A fault of the stream's server, any fault within 2 s before the delivery, or two faults | Two faults |
| A stream is held up | Its own server's fault or any two that had met, until that server had been well for three ticks, for a wait of any length | Only the time in which its own server or two at once were away, and 2 s |

Three seeds of 1,000 then failed, each with an emptied server that could not vote until another was back. The injectors know that, and now record it as an absence.
On real processes, short of cores, streams waited up to 7 s after a restart of most servers: a server opens streams once it has a majority, before control has a leader.
So a restarted server also counts as away while it is seen to refuse queries.

Two planted cases had gone stale. A copy that is never acknowledged now holds its results back, so the bug is a copy that is acknowledged and dropped. And a blackout of
a drawn majority can spare both holders of a result, so the test that expects a loss cuts the power of all.

## Choices

- **A model of Raft, not a second Raft.** Ratis has threads and clocks of its own. A small Raft over the fake network would have added messages to every
  run and tested code that does not ship. The model keeps one committed log, and asks the wires whether a leader could have committed. It is still as awkward as the
  interface allows. The price is that nothing in `consensus` but placement and the directory is tested here.
- **The fault test's checker, at the end.** A check after every event needs to know which positions are saved, and only the fake log could say. Judging
  by the clients' replies alone keeps one checker, and tests that those replies are true. It has learnt the manual clock.
- **Few kinds of fault in a seed, and close together.** A seed draws 10 to 70% of the kinds, and half its faults follow the start or the end of the last.
- **Small clusters.** All six bugs showed on ten servers or fewer, and five of them on five or fewer.
- **A seed is no regression test.** A few commits later the same seed passed with the bug still there. What is kept is the faults that mattered, under enough seeds, or a unit test.
- **No test on real processes was replaced.** The simulated `KilledHandoffTest` was meant to replace the one with SIGKILL. It hits the phase every time, but kills no real Raft log,
  socket or thread, so it is not as strict, and both stay.
- **The smaller fakes stay.** Those of `log`, `control` and the detector reach classes that are private to their packages, in a module below this one. `TickDriverTest` could move here, but it
  counts milliseconds and calls on a network without chance. `SimulatedTime` is exact and instant where `Jvm` and `Lane` draw every delay, and they share only a queue and a
  timer. `SoleVoter` and `SimulatedControl`, which has three voters and deposed leaders, share four one-line methods.

## Where the simulation was wrong

- It called a server cut off when no majority was reachable at any one moment. One server had round trips with two others just before they crashed, and with a third just after a partition
  healed, which is a majority. A period now lasts while all the servers reached during it are a minority.
- It moved a wrong clock from one server to another in an instant. Until the next beat that is two wrong clocks, and ticks closed early. There is now a gap of 2 s.
- Its leaders added a voter unannounced and at once, so a server could retire and become a voter in the same moment. A real one is announced while it catches up.
