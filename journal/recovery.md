# Recovery

> Followers do not work out keys any more, but [copy them](keys-on-every-replica.md).

> **Partly overturned.** Backfills are gone: see [the-present](the-present.md).

What the rewritten driver, store and write path left slow after a fault. Local figures are single runs on a machine with 4 to 10 runnable
threads to a core, so only their CPU times mean much.

## Taking over a shard

On 40 machines of 2 cores with 13 shards, killing or pausing a shard's leader just before a close made one tick incomplete, twice in two
trials. The release before had lost none. Two changes had met: followers no longer kept keys, and with fewer shards than servers, two servers in
three led nothing. So a new leader keyed 154,000 paths from nothing, in code that it had never run.

With one shard of 150,000 vehicles on three servers, the 1.5 s after a kill cost the new leader this much CPU:

| | Serving paths | Compiling | All |
| --- | --- | --- | --- |
| A plain follower | 206 ms | 470 ms | 950 ms |
| One that stands by | 114 ms | 470 ms | 960 ms |

Both include a third of the shard's windows, where 40 servers would need a fortieth. Numbering and the leader's first entries were under
5%, and no forest was rebuilt.

| Option | Verdict |
| --- | --- |
| A longer warm-up | It ends when traffic comes, its paths are unlike real ones, and the keys would still be missing. |
| Every follower keeps keys | 56 ns a position, always. Small clusters do not need it: every server there leads, so its code is hot. |
| The leader sends its keys | Cheapest to run, but a new message, and the code stays cold. Not built. |
| Followers serve a small made-up region, if servers outnumber shards | Chosen. It is the real code on real paths, and keeps exactly what a reader needs. |

We had guessed that it would spare the compiler too. It did not: taking over also runs Raft's leader, the proposer and, here, steering for the first time.

When the control leader is lost as well, the recovery map came 390 and 470 ms after the election, for about 40 ms of CPU. That is two
commits and a first run of the balancer, one after another. It was not looked into further.

## Backfills that streams wait for

Several fault runs on a busy machine did not recover within 60 s. Backfills of 5,000 vehicles made 0.8 to 1.6 ticks a second, and streams go
in order, so their live results waited too. There were three causes.

- **Priority.** Nice levels rank a thread against every process, and a backfill's tick is a chain of six or seven short jobs, each of which waits for its
  share. Going from 14 to 8 was not enough. It now runs at 2, with 3.8 times the weight, if live matching takes under an eighth of the cores.
  Matching then keeps 39% of them, three times its need. Otherwise the backfill stays at 8.
- **Restarts.** A backfill was replaced when nobody seemed to wait for it. But requests last 600 ms and come from threads that starve too, so
  one was thrown away 6 s in. Now none is replaced after 2 s.
- **Long orders.** A stream that went further back got an order up to the present: 70 ticks for a gap of 15. It now ends where the last one began.

The first rule that we built raised the priority for ticks that the live run had never searched, unless it was overloaded. It was dropped
unmeasured: on a busy machine the live run looks overloaded, and gives up ticks that it has begun. CPU time tells a busy machine from too much work.

Afterwards, the plan that had failed was well again in 3 s, and 11 faults on five servers each in under 7 s, where killing all had taken 63. But the
machine was a third as busy by then, so neither run shows how much is owed to the change. With 12 busy loops on its 4 cores, a cluster of three still
never became well: threads at nice 0 stood still for a second, positions were refused, and a backfill made one tick a second.

## Restarting every server

The goal of 10 s is missed, and nothing was changed for it. Three servers with 600,000 vehicles and 75 ticks of log, on the busy machine:

| Seconds after the start | What ended |
| --- | --- |
| 9 | Starting the JVM, checking the index, touching the heap |
| 16 | Opening the logs, and elections |
| 19 | Replay, keys, and the first read of whole windows |
| 26 | Loading them, and stepping through 11 ticks that were too late to search. The backfill is ordered. |
| 31 | The backfill's own read, load and first search. Its other 25 ticks took about 0.4 s each. |

Of one server's CPU in the first 16 s, a third was the compiler's and a sixth replay. No stage is most of it. Two steps would be large, and neither is
small to build: columns that outlive the process, and one run that does the outage's ticks and then goes on as the live one.
