# Fault testing

The promises are about what clients see, so the test looks only there. It was written from the requirements and the docs, without
reading the server's code. [docs/promises.md](../docs/promises.md) has its rules and the commands of batches a to j.

## Design

- **Record first, check afterwards.** A position's outcome may be learned minutes after the results that depend on it, and the
  oracle needs exactly the saved set. A history can also be checked again. It takes about 90 KB a second.
- **No client library.** It retries, drops repeats and downgrades late events, which are the very things to be caught.
- **Results alone do not show a lost position,** since few vehicles are in anyone's top k. So every batch is sent again after its
  tick has closed, when only a stored position can be accepted.
- **Retrying everything would hide a refusal that saved something.** A quarter of the traffic is never retried once refused.

## What it found

All runs shared a 32-core machine with a load average of 45 to 120, so their times are pessimistic. No run showed a lost
position, a wrong result, a skipped or repeated tick, a late result marked exact, or a minority that answered. Two broke promise 3.

| Finding | Batch | Cause | After the fix, same command |
| --- | --- | --- | --- |
| **Violation.** A reconnect 59 and 60 ticks back got `incomplete` after all servers had been down. | a, i | Ticks were given up by their age now, and the recomputation took 23 s. | Age is judged when the stream opens. Clean. |
| **Violation.** After a 150 s outage, feeds left out queries that had ended: 144 results, some never published. | i | Ended queries were forgotten by the wall clock. | They age by ticks that the cluster has run. Clean. |
| A rolling restart cost 13 stale ticks and 6,741 positions. | a | `/readyz` was 200 before the server's replicas had caught up. | 3 stale ticks, none refused. |
| One full disk cost 42,000 to 66,000 positions in 35 s, where killing that server cost none. | d | The server refused positions but kept leading. | Its replicas move away. None refused for the first two full disks. |
| A third full disk within ten minutes cost 79,501 positions. | d | The first two servers were still avoided, so too few were left and none was avoided. | Recovered disks are avoided only while three servers remain. None refused. |
| With one broken link, a quarter of one gateway's results were `incomplete` throughout. | h | It had a majority, but could not reach one region. | One end of the link stands aside: 2 stale ticks, 414 refused. But see the next row. |
| With one end standing aside, every batch of positions stalled until the link healed: 9 stale ticks, 4,571 refused. | b | Most likely it kept a lead, since it still reached its followers. | A server without a majority sends no Raft appends or votes. No stale tick, none refused. |
| Catching up after all servers were down took 37 s. | a | Everyone waits for one recomputation, which starts at the oldest tick asked for. | Left as a limit. Later runs took 12 to 19 s. |

One of five servers killed or paused cost at most 2 stale ticks, and one isolated at most 2. One restart with an empty disk cost 5, and
none when run again. Before servers warmed up, a new cluster's first 1 to 11 ticks were stale. These runs had only 5,000 vehicles.

## On separate machines

Five virtual machines of 2 cores with TLS, and the test's remote mode on a sixth. The faults came from outside the machines, and a
power loss dropped every write that had not been fsynced. Neither run was given the minority periods, so promise 5 was not checked in them.

| Commit | Length | Faults | Positions saved | Oracle answers | Result |
| --- | --- | --- | --- | --- | --- |
| `c131789` | 4 min | Power loss on one and on all, two partitions, one-way loss | 1,086,527 | 25,669 | No violation |
| `1898e14` | 31 min | 55 faults, nearly all drawn at random: those, and emptied disks, pauses, a three-way split, a clock 5 s off, 20% packet loss | 8,166,055 | 195,141 | No violation |

## The last check

Run by someone who wrote neither the servers nor the test, with the batches' commands unchanged, four at a time.

| Commit | Run | Positions saved | Oracle answers | Result |
| --- | --- | --- | --- | --- |
| `4ee9a41` | Batches a, b, c, d, f, g, h, i | 9,805,631 | 226,812 | **a, c and g broke promise 3.** The others were clean. |
| `4ee9a41` | Separate machines, 14.5 min, seed 15454, 25 faults | 3,988,556 | 91,632 | No violation |
| `a81285d` | Batches a, b, c, d, g | 6,306,123 | 144,656 | No violation |
| `a81285d` | Separate machines, 5 min, seed 22308, 9 faults | 1,440,003 | 32,113 | No violation |

**The violation.** In five events, a reconnect 4 to 13 ticks back got one or two `incomplete` results. A costly query that a region had
given up counted as found, so no backfill was asked for, and it could even hide an exact result. In a and c a recovery had searched the
tick again within 200 ms of its cutoff, which left costly queries no time at all. `a81285d` mends both. The fault depends on timing, so
a clean run alone proves little; `ResultCollectorTest` has the case. Batches f, h and i were not repeated on the fix, and e and j ran on
neither commit.

**Separate machines.** Both runs had power loss on one server and on all, an emptied disk, pauses, a clock 5 s off, and partitions: one
alone, two against three, and one way. The first also had a three-way split. The check was given the minority periods, each from the
moment the cut was known to be in place, so this covers promise 5. Servers without a majority refused 2,523 and 413 requests, accepted
none sent more than 0.8 s into a cut, and ended their streams within 1 s. Two requests met a connection that closed within 1 ms without a
reply; the cause was not found. In the first run every server was well within 14 s of each fault's end.

**Changed tests.** `ControlStateTest` (`d203eb6`) keeps all its assertions. `ShardedLogTest` (`74a139d`) now waits for its set of avoided
disks, which a passing state could satisfy; but with recovered disks never avoided, that wait failed in 16 of 16 trials. `ForcedMapsTest`
(`4ee9a41`) changes only which server it asks.

A second check of `a81285d`, on five other machines for 5 minutes, had power loss on one and on all, an emptied disk, a pause and a
rolling restart. It found no violation in 1,486,528 saved positions and 31,867 oracle answers.

## Mistakes in the test

- The first traffic had a tie in under 1% of the oracle's answers. One vehicle in 16 now has a twin, and 14 to 36% have one.
- Adding a kind of fault changed what `--random` draws from a seed, so what was meant as a repeat of batch h was a new plan, now
  batch j. Batch h is spelled out for that reason.

## Not covered

Faults come one at a time, with recovery between them, except within `forgetful-majority`. There is no slow disk, no flood and no
slow subscriber. Only JSON streams are read, not the binary feed. `--faults all` has not been run in one piece.

The check has no rule or load for these promises:

- That a majority keeps serving during a fault. Stale ticks and refused positions are reported, but have no limit.
- That a position is on two disks, except as losing disks and power shows it. A batch's late repeat is not tried again if it is refused.
- `incomplete` results beyond 60 ticks back, `from_tick`, the manual clock, JSON and `lat`/`lon` positions, `GET` of a query or a path, and
  the client library's handling of late events.
- The loss of two disks of a shard, `accept-loss`, and restoring a whole cluster from copies.
- Scale, balance and pruning: every run has 5,000 vehicles and 100 standing queries.

## Drafts, detours and thinner heartbeats

A second black-box check, written from the contract alone with its own Dijkstra, aimed at these changes. It sent stragglers in the last 250 ms and
around the close, with windows of 1, 7, 12 and 60, killed leaders between draft and seal, stalled and cut single links, ran up to 10 servers, read
binary feeds, used the manual clock, and opened data folders written by 0.1.0. It is not part of this repository.

| Commit | What ran | Result |
| --- | --- | --- |
| `e4d5111` | That check, about 318,000 results | Nothing wrong or lost. Seven 503s took over 2 s while the tester itself was stalled, at a load average over 130. |
| `48c4e29`, `e4d5111` | Batches a to i | Clean. On five shared cores batch a needed 53 s to be well after `all-down`. |
| `e4d5111` | Batch j | Aborted: a paused server was ended. The kernel hangs up a stopped process whose group loses its shell, so run a batch in the background under `setsid`. |
| `a8effa3` | Batch j | Clean |
| `0104c1a` | That check on two seeds, 966,000 results; batches a and c; ten faults on 10 servers | Clean. A single fault cost at most one stale tick. |

The check's limit for a manual close to catch up was changed from 60 s in all to 60 s without an event, after it fired on 0.1.0's slow but
steady progress. A review found that looser for the new code too, and that it had hidden nothing: the longest round took 23 s.

## A second outside check, on four cores

Another checker, written from the contract and the manual alone, runs five servers and itself on four cores, with 6,000 vehicles and twelve
faults back to back. It lost no position and saw no wrong answer. On a busy host, two of its first five runs broke two promises.

- **A reconnect got `incomplete` after 4 s.** It had joined the claim of an older stream for the same tick, and with it a wait that was
  nearly over. A resuming stream now joins only a round that has not started.
- **Recovery from killing all servers took 61 s, with 60 allowed.** For 30 s the live run never caught up, so no backfill was ordered. It
  kept searching ticks that were already late, which made the next ones late ([cold-start.md](cold-start.md)). The backfill now starts 11 to 24 s after
  the restart, where it took 42 to 47.

With both changes the two seeds passed, but recovery still took 36 to 58 s. Compilers take 1.4 to 1.9 of the four cores for that whole time, and
a backfill makes two or three ticks a second. Seconds to recover, two runs each, beside the defaults:

| Flags | Seconds | Defaults |
| --- | --- | --- |
| Compilers at nice 10, or 6 | 47, 61; 51, 52 | 38, 41 |
| Matching at nice 0 | 37, 26 | 40, 35 |
| Ten times the optimising compiler's thresholds | 34, 29 | 40, 35 |
| `CICompilerCount=2`, which these servers have anyway | 39, 32 | 40, 35 |

None was kept. The last row shows the noise, matching's low priority is what keeps [an overloaded server](runs/scaling.md#overload-fed-itself) from being evicted,
and higher thresholds would slow a real cluster's start.

Two thirds of each backfill were for one subscriber that went 58 ticks back, and all live streams waited behind it. We first left that alone, as
the older ticks are promised too. The next run took 61.2 s, and showed something worse. A request for an older tick *restarted* the backfill, there
25 s into it and for four more ticks, so a subscriber that kept going back could have held up all the others for ever.

The control leader now counts requests. It starts with the ticks that most streams wait for, gives the older ones the next turn, and replaces a
backfill only in its first 2 s or when nobody waits for it. Making requests carry a count of streams would be more exact, but their number
already follows it closely enough. The price is that the subscriber who went far back now waits longest.

Both seeds then passed, in 36 to 50 s, but 7 and 54 resumed events were `incomplete` after over 40 s. A review found that the choice was made from whichever requests
had come first, so the older ticks could lose their turn. The leader now listens for 400 ms before it chooses. The two seeds then recovered in 30 to 42 s, and
none of 5,302 resumed events was incomplete. That host was less busy, which may account for some of it.

Left as they are: a new control leader forgets whose turn it is, and while a server of the map is down, orders are made and withdrawn many times a second.

## The whole matrix

These batches cover every fault, take four to ten minutes each, and can run three at a time.

```sh
roles() { for kind; do printf '%s:control,%s:shard,%s:gateway,' $kind $kind $kind; done | sed 's/,$//'; }
./tailwatch faults --out a --seed 1 --faults none,$(roles restart pause-300ms pause-5s),two-down:control,majority-down,all-down,rolling-restart
./tailwatch faults --out b --seed 2 --faults isolate:control,isolate:gateway,cut-replicas:shard,mute:control,deaf:shard,cut-link:control,add-server,even-split:control,add-server,cut-voters,retire-server:control
./tailwatch faults --out c --seed 3 --faults $(roles empty-disk old-disk damaged-disk),rolled-back-disk:shard,forgetful-majority:shard
./tailwatch faults --out d --seed 4 --faults clock-ahead:control,clock-behind:control,clock-ahead:shard,clock-behind:gateway,$(roles full-disk)
./tailwatch faults --out e --seed 5 --faults $(roles pause-90s)
./tailwatch faults --out f --seed 6 --faults $(roles kill),add-server,retire-server:shard,retire-server:gateway,all-down
./tailwatch faults --out g --seed 7 --servers 3 --faults restart:control,empty-disk:control,damaged-disk:shard,rolled-back-disk:control,forgetful-majority:control,two-down,isolate:control,cut-link:control,mute:gateway,all-down,rolling-restart,add-server,even-split,retire-server:control
./tailwatch faults --out h --seed 8 --faults old-disk:control,cut-link:control,full-disk,full-disk,rolling-restart:control,deaf:control,old-disk:gateway,cut-replicas:shard,rolled-back-disk,empty-disk:control,clock-ahead,rolling-restart
./tailwatch faults --out i --seed 9 --faults none,long-outage,restart:control,rolled-back-majority:shard,all-down-one-late
./tailwatch faults --out j --seed 8 --random 12
./tailwatch faults --out k --seed 10 --servers 10 --faults restart:control,pause-5s:shard,isolate:gateway,mute:shard,deaf:control,cut-link:control,cut-link:shard,even-split,add-server,retire-server:shard
```

## What is checked

| Promise | Checked |
| --- | --- |
| 1 | All replies about a position agree, also when it is sent again 2W ticks later. Refused positions lie on top of riders, so that saving one would show. |
| 2 | Every copy of every result equals the [oracle's](../docs/simulator.md), over exactly the accepted positions. |
| 3 | Subscribers stay, move and go back up to 60 ticks, while queries come, go and share ids. Each event holds exactly the queries of its tick. A result that anyone has had is never `incomplete` on a reconnect, unless two servers were away within 8 s. No event comes over 1.25 s after its deadline, its stream's opening, and the end of any time in which its own server or two at once were away. |
| 4 | An event 250 ms past its deadline is stale, and no tick closes 250 ms early. Within 60 s of a fault every server is exact for three ticks. |
| 5 | From 2 s after a cut, a server without a majority refuses everything and has no stream open. |
