# Going round a stalled link

## The problem

With [drafts](drafts.md), the median tick on 40 servers took 29 ms, but 7 ticks of 70 took over 100 and one took 901. That one had 24
incomplete results, 705 positions were late, and a healthy server was evicted. An earlier entry had left such ticks
[unexplained](runs/scaling.md).

A log line for each step of each tick showed one to three regions whose reads ended 200 to 700 ms late, while the others' were
on time, from the same shards. No collector pause was over 43 ms. Heartbeats showed the same few *pairs* of servers missing each
other. About nine in ten TCP retransmissions were reported back as duplicates, so packets were being held and not lost, below
the level that we control. On an ordinary network one lost packet has the same effect, since Linux waits 200 ms to repeat it.

Forty servers have 780 pairs, and a tick needs all of them.

## Options

| Option | Verdict |
| --- | --- |
| Ask another replica when a read is slow | Helps reads only. A result or a probe has one source. |
| Repeat every slow call | Long polls are slow by design, and under overload it multiplies the load. |
| Read TCP's own counters | Delayed acknowledgements hide a stall for 40 ms. |
| Fewer links on the critical path, by gathering at a few servers | More hops in every tick to help one in ten, and a stall still hits some link. |
| **Race an echo against one through a third server, and copy calls only if that one wins** | Built. A slow, paused or dead server loses both races, so it gets no copies. |

Callers only say that a reply is overdue: a save after 25 ms, a probe after 15, and a read or a result when it is among the last quarter.

A save may be handled twice, which the contract allows. But then "not saved by this attempt" from one copy says nothing of
the other, so it counts as unknown and is settled by the usual retry.

## Runs

The city on 40 × 2 cores, rush hour, one run each on different machines.

| Version | Ticks | On time | p99 ms | Slowest ms | Ack p99 ms | Slowest ack ms |
| --- | --- | --- | --- | --- | --- | --- |
| Without | 70 | 99.9993% | 696 | 901 | 137 | 1,540 |
| Any win by the detour counts | 120 | 100% | 99 | 106 | 69 | 131 |
| It must be three times quicker; fewer collector pauses | 90 | 100% | 36 | 51 | 44 | 85 |

Once warm, the second run took about 4 detours a second in all.

## What went wrong

The first version made a cold start worse: 15 stale ticks instead of 2, with up to 2,100 detours a second. Between saturated
servers every way is slow and either echo may win. With the factor of three, a whole run took 148 detours, and its start had one
stale tick. The collector's settings changed in the same step, so the factor may not deserve all the credit.
