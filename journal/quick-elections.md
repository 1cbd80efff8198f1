# Quick elections

Every result waits for every shard's seal. A leader that stalled across a close was replaced when the failure detector suspected it: after 350 ms, or up to 1.5 s if it had lately been busy or stalled.
[That was left so](stalls.md#when-the-leader-stalls-across-the-close), since the stalled server's region was as late. With teams another server has that region, and the seal is the last single wait.

| Option | Verdict |
| --- | --- |
| A quicker failure detector | Its verdict also moves a region, which cannot be undone. It asks only six neighbours. |
| Elect whenever the leader is quiet for 140 ms near a close | A prototype: 160 to 187 ms, but 315 and 403 on full cores, and two to three times the elections with no bound |
| A follower seals by its own clock | The leader may have acknowledged positions that it lacks |
| **A follower that lacks an overdue entry asks the leader, and gives it 80 ms** | Built, as `LeaderProbe` |

The verdict only starts the election that a suspicion would start. So safety is Raft's, and rests on no timing: a wrong verdict costs an election.

| Overdue | From | Why then |
| --- | --- | --- |
| A seal | 20 ms after the close | It usually takes 15. The cores are free to answer, since every search waits for it. |
| A save | The leader has been quiet for 150 ms | Every request waits for every shard, so a sender's connections run out |
| The fixing of a tick's queries | 400 ms into the tick | A control leader that had asked for 1.5 s of patience could hold up every region |

**No storm.** A follower passes three verdicts together at most, and then one in 10 s. It counts only time in which it ran itself, and any entry or answer clears the leader.
With all five servers stalling four times a second, for up to 330 ms, 15 followers passed 47 verdicts in about two minutes. The city in a bad hour had 40 in six. An election takes two.

## The new leader's wait

Gateways hold timely positions that the old leader never answered. A new leader gave them a fixed 50 ms, which did while gateways suspected the old one too and tried the replicas in turn.
Now they still take it for up, and hear of its successor with a heartbeat, up to 125 ms later. The prototype refused more positions than the release did.

| Option | Verdict |
| --- | --- |
| Wait 150 ms | Doubles the delay, and a busy gateway can still miss it |
| The gateways' replies carry their positions | Each is then sent again for its outcome, amid the searches |
| Wait until the repeats are acknowledged | A request may also hold positions of the open tick, which wait behind the seal |
| **The leader calls each gateway, which repeats, sends an empty request after the repeats, and then answers** | Built, as `RepeatCall`. It takes two round trips, and waits 150 ms at most. |

Followers also hear of a seal's commit at once, where they heard with the next entry. That is one more message a tick for each, and without it every seal would seem overdue. It lets a follower serve a tick whose leader stalls just after the seal.

## What it gains

A quarter of the city on five servers of one core, in one team. The same 23 stalls of 450 ms begin from 300 ms before a close to 30 ms after it. One run each, on a busy machine.

| | Before | After |
| --- | ---: | ---: |
| The last seal, ms after the close, in the ticks that waited for it: median | 330 | 121 |
| The three worst | 462, 475, 501 | 182, 191, 411 |
| Exact and on time | 99.885% | 99.996% |
| Positions saved, with [hedging](hedged-positions.md) | 99.960% | 100% |
| Leads taken, the start and handovers included | 27 | 45 |
| CPU a tick | 2.41 s | 2.35 s |

From the verdict to a leader took 30 to 55 ms, and once 220, beside an election of the control group. That one was not traced. A stall that begins within 40 ms of the close is the worst case: 155 to 191 ms, where the goal was 170.
These runs had only the rule for seals. The other two were not measured alone.

A lead still goes back to its usual server after 5 s. A prototype suggested ending that, but a handover comes between ticks, and none was seen to cost a result.

**On full servers.** The day on ten slow, separate machines lost 8.0 ticks' worth in 240 ticks. Eight ticks had an election, and lost 0.68, against 0.32 in the ticks just before them and 0.29 just after.
So elections are at most a twelfth of that loss. It is not known whether waiting out those stalls would have cost less.

## A budget for the whole cluster

Each follower had its own budget, so the cluster's grew with its shards. A limit on the count cannot tell a storm from a bad hour: slow machines had up to 26 verdicts in a run with no fault, and a bad hour needs 40.
What differs is whether they pay. A verdict is a *false alarm* if the leader answers within 100 ms of it, before a successor could serve. Each server gossips its last. If two different leaders had one within a minute,
every follower waits 160 ms, and with three 320. One bad host changes nothing, since its leads move anyway.

The city's bad hours then had 18 and 22 verdicts. It was not run on the slow machines, and its own gain is not measured.
