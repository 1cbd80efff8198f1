# Copying replicas in spare time

**Problem.** 25 s into a zone's loss, every leader began to copy a replica, at 32 MB/s each, onto servers that were full. The copies broke the rule of zones, so each was undone by another once the zone was back.
On ten machines that cost the day 25 ticks of results in one run, with disks that filled, and 3 in another. In that one, these were a surviving server's figures for a second:

| The day, with a zone lost | Sent, MB | Written, MB | Ratis's threads, ms | The kernel, ms |
| --- | ---: | ---: | ---: | ---: |
| Before the copies | 34 | 29 | 175 | 658 |
| During them | 49 | 75 | 303 | 841 |
| During them now, in another run | 38 | 42 | 228 | 740 |

There were four causes.

- The limit of two copies to a server rested on leaders' claims, and all leaders decided in the same moment. Seven began within 140 ms.
- A disk was judged by what its logs held. Those of a young cluster grow for four minutes, and it said only whether one more replica fitted.
- A voter that came back was fed with no limit, on the link that carries saves and seals.
- A copy went on when its place had changed. A zone comes back one server at a time, and one shard was copied to server 4 and then to server 7.

## What was built

| Part | Rule |
| --- | --- |
| `CopyQueue` | Leaders announce the copies that they want, wait half a second, and all work out one order: the fewest living voters first, then those that have begun. A server sends one and takes one. A shard at more risk ends another's copy. |
| `SpareTime` | A batch of 512 kB goes when both ends have an idle core. All of a server's copies, in and out, share 32 MB/s. None goes from 125 ms before a close until 200 after. |
| `CatchUpPace` | After a batch, a rest as long as it took. But the lag must fall evenly to nothing in 180 s, or in 30 s for a server that is back with its files, which waits in no queue. A follower that its group needs for a majority is not paced. |
| `Moves` | A copy that the next would undo is given up, if the group is whole or the old replica is back. |
| `DiskWatch` | Each replica counts as it will be with a full log, at its recent bytes a tick. |

Steps are chosen as before, by [the rule of zones](safe-steps.md). Only their time has changed.

**The bound.** A copy waits only while its sender or its receiver has another. So a shard has its third replica 25 s after the loss, plus 180 s for its own copy and for each other one at those two servers.
With no spare time at all, one lost server of ten mostly means 205 s. A zone means two or three copies in a row, so up to about ten minutes, where it was one and a half. That needs a disk and a link that carry 2.3 times the shard's rate, and a disk with room.

## Options

| Option | Verdict |
| --- | --- |
| One copy at a time in the whole cluster | A tick waits for its slowest server, so one fast copy costs as much as seven. By count it also takes longer. |
| Wait some minutes before a copy that crowds a zone | The cheapest, but an idle cluster would stay one fault from stopping for nothing |
| A low priority for the copy's threads | A thread cannot get its level back, and the same ones then apply the live log. Most of the cost is in the kernel and the network thread anyway. |
| Copy nothing: follow from now, and vote when the old ticks have expired | Exactly one replica's cost, and four minutes. Ratis cannot hold entries without the state before them. |
| Begin at once, and give up on hearing of a rival | Each round would open and delete a replica for every loser. It remains as the way out of a race. |
| **An announced queue, spare time and a deadline** | Built |

## What it gains

Six servers of one core in three zones, with the day at 1.2M vehicles and 20,000 queries, beside other work. A zone lost power for 60 s. *Before* is 5aed5b84, and *now* has only this change: the last pair also the giving up of unwanted moves, and the pause near a close.
The first pair lost different zones. Losses are in ticks' worth of results, and CPU and bytes are a server's for a second. Each run's six samples equalled the oracle, and all positions were saved from 23 s to the return.

| Seed | Build | Until 23 s, before any copy: lost | Saved | Then until the return: lost | CPU, ms | Written, MB | The next 65 s: lost | Saved | CPU, ms |
| ---: | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 7101 | Before | 4.2 | 100% | 1.9 | 793 | 23 | 6.4 | 99.97% | 853 |
| 7101 | Now | 9.6 | 98.60% | 0.7 | 798 | 14 | 1.4 | 100% | 811 |
| 7102 | Before | 9.3 | 99.96% | 11.7 | 939 | 22 | 11.5 | 99.91% | 904 |
| 7102 | Now | 12.0 | 97.59% | 3.7 | 936 | 11 | 2.2 | 100% | 853 |
| 7103 | Before | 8.8 | 100% | 23.7 | 953 | 22 | 20.2 | 100.00% | 889 |
| 7103 | Now | 9.1 | 99.79% | 6.6 | 939 | 11 | 12.4 | 99.99% | 860 |

The servers were full, so their CPU hardly differs. These logs were an eighth of the day's. The last column's losses include the moves of regions to cold servers, which came later in the new build.

**Positions are still refused at the loss itself,** before any copy, and in these pairs more by the new build: 0.36 and 0.62 of a tick's in the two seconds after the elections, and 0.5 in a later run. Every request waits for every shard, so an election leaves a backlog, which full cores then clear slowly.
No copy runs then. With the crash fixed at 30 ms after a close, the old build refused 0.11 and 0.01, and the new one 0.04. So it is probably the moment of the crash and chance, but that is not proved.

## Wrong guesses

- *A returning server is in no hurry.* It began its warm-up only when it was ready, and so got its region 43 to 50 s after its start, not 12. The seven others lost 5% to 15% of the day's results for 25 ticks meanwhile, on hosts that took a tenth of their cores.
  A region needs no replica, so the warm-up now begins when the server has read its own logs. `/readyz` still waits for the replicas, since another server may be stopped then. On one core the warm-up then began 15 s after the start, not 32, in one run each.
- *Spare time will do most of it.* On the ten machines a returning zone's backlog took the whole 30 s, so the deadline set its pace. A quarter of it went while regions waited for paths. Overdue batches now keep clear of the close too, which was not measured alone.
- *The lag is greatest at the start.* A follower that answers and takes nothing falls further behind, and was then overdue from its first batch.

## What it costs, and what stands in the way

- A shard stays at two replicas for longer, and `retire-server` and `add-server` take longer on a busy cluster.
- A disk that is too small is named in `problems` as soon as the load is seen, minutes before it is tight.
- A spare control voter still comes after 8 s, unpaced. Reading its checkpoint took 0.8 core-seconds by day and 3 at the peak, on two servers, though each already had the same table as a follower.
- A zone that is away for longer than a copy takes still has that copy undone, in spare time.
