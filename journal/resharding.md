# A cluster that has grown copies its log into a whole new set of shards

**Problem.** The count of shards was fixed at the founding. Five servers that became twenty still had five leaders, and each of five shards was a fifth of the fleet on one thread, one disk and one message to a region.
The manual said to choose the count for the final size, or to move to a new cluster.

## Options

| Option | Why not, or its cost |
| --- | --- |
| Found every cluster with many shards | Each costs syncs, and a call from every server in every round and tick |
| A standby and a switch | It works, but needs a second set of machines and an operator |
| Split one shard at a time | The first plan, never built. Five shards become eight by halving three, which leaves the fullest as it was. The parent must serve only a part of its table from some tick on, which reaches into keys, censuses and digests. The memory account assumes equal shards. Five splits are five cuts. |
| Have gateways write to both layouts | Two groups can disagree on which position came first, and on what is late |
| **A second layout that copies sealed ticks** | Chosen. Shards stay equal, `PathServer` is unchanged, and there is one cut. The log is held twice for about 450 ticks at W = 60. |

Within that:

| Question | Chosen, and why |
| --- | --- |
| Copy the past, or only follow? | Follow for three windows. A burst would need pacing and would race the expiry, to save three minutes that nobody waits for. |
| New generations of the same shards, or new numbers? | New numbers. A shard's newest generation is the one that counts for readiness and draining, and during the copy the old one must count too. Numbers are never used again, so the pause between attempts doubles. |
| Which generation is a new shard's first? | 1. A view that has not heard of a shard takes it for a founding one, and would lease its generation 0. |
| Who knows that a copy is whole? | A new shard seals a tick only once it has all of it, so its seal is the proof, and tells the next leader where to go on. |
| And if an old shard is lost after the cut is named? | The new ones wait 15 s and then seal without. A region with an older view could take that for whole, so copies count only in a view that has `SettleCopy(whole)`. That entry has a tick to arrive, and a region that has every shard waits for it. |
| May an old shard be renewed meanwhile? | No: that ends the attempt. The copy would be whole, but a region would carry paths that began at the renewal into shards that vouch for more. |
| Regions at the cut | They deal the paths that they hold to the new shards by hash, and ask for the usual step. The digests check that. The cut is put where no fetch is half done; if one is, or a shard is absent, the region reads from nothing. |
| Names | The copies carry them, so gateways keep their caches |
| Exports | They keep the founding division, which a server puts together from the shards that overlap it. So no archive, standby or file format changed. |

## What it costs

A quarter city (500,000 vehicles, 12,500 queries, everyday) grew from five servers of one core to eight, with W = 60, on a machine that was busy with other work. One run each, with
`benchmarks/pinned.py --servers 5 --cores 1 --grow 3 --gap 300`. CPU is the median of the first five servers together, a tick.

| | Numbers, seed 9101 | Names, seed 9102 |
| --- | ---: | ---: |
| CPU with eight servers and five shards | 2.06 s | 2.21 s |
| While copying | 1.87 s | 2.35 s |
| In the 20 to 30 ticks after the cut | 1.45 s | 1.82 s |
| Stale while the servers joined, in ticks' worth | 0.34 | 7.5 |
| Stale while copying | 0.03, in one tick | 2.1, in four ticks |
| Positions refused while copying | None | 10,000 |
| Stale or refused from the cut on | None | None |
| Slowest result of the first three ticks | 336 ms | 729 ms |
| Against the oracle | Cut off by a time limit | 80 of 80 |

- **The start of the copy is not free on full servers.** With names, the ticks from 5 to 8 s after it were stale, and CPU was up to twice the usual for 12 s. Cold code and growing tables are likely, since all new shards begin at once, but it was not traced. Starting them in turns, and reading at background priority until the cut is named, are untried.
  By reading, `Filler` also leaves a search its cores only once it has caught up, since it goes by the copied tick's close. Two servers that joined three on four shared cores overloaded them before any copy began, so that run showed nothing.
- The first row is from a minute after the servers joined, when they were still compiling. So the table overstates what the shards gain. No run had eight servers and five shards for as long.
- No larger load or cluster was run.

Three small servers (10,000 vehicles, W = 10) also grew to five, twice, with one killed during the copy. All 67,000 results were exact and on time, 400 samples equalled the oracle, and every position was saved.
An export of the 31 ticks around the cut had each accepted position once. In the first run it was the same after all servers were killed, the old shards' folders went when they expired, and the cluster came back from a second such kill.
In the second, release 0.6.0's archive had all 1,650,000 positions, and its `incident` gave the 21 live results around the cut.

## What the simulation checked

320 seeds struck leaders of old shards, new ones and the control group, mostly within 3 s of the cut. Of their 345 attempts, 324 ended whole, 19 were given up and 2 abandoned.
48 more had two clusters that reshard through 60 switches. None broke a promise, and none found a bug.

So three bugs were planted. Sealing one copy early gave wrong results in most seeds, and a cut within the lease refused positions. **Counting a copy that was given up as whole passed:** with short windows,
no result after the 15 s needs the lost ticks. The test of that case now has a window of 24, and catches it.

One wrong guess showed on real servers. An old layout counted as a lost generation, so just after a restart an export of its ticks was told to go on without them. It now waits 30 s first.

## When it begins

At first the count of servers that were up had to stand for a minute, on one control leader. So a cluster with a stall every minute [never began](runs/check-of-teams-and-resharding.md).
The minute is there because servers are added one by one. So it now runs from the last change of members, and on every server. One that has stalled or is warming up puts the copy off only while that lasts, and one that has been away for a minute is not counted.
`ReshardingTest.stallsThatComeAgainAndAgainDoNotPutItOff` pauses a server every 15 s.

## Limits

- An export has as many streams as the cluster had shards at its founding. A lost shard makes each stream that overlaps it away, and the other shards' positions in it are then only a part.
- A cluster that shrinks keeps its shards. The steps would serve, and the simulation takes them, but nothing asks for it.
- While a shard is away in the 30 ticks before the cut, it cannot be renewed. The cut ends that as soon as a renewal would.
- By reasoning, not tested: if two names with one number first arrive in the ticks on either side of the cut, both can be accepted. The last copy then fails, and is given up, so no exact result rests on it.

## Its timers in 0.7.0

The copy takes three windows, and 40 ticks at least. It does not begin while a server is starting, draining or briefly away, or a shard lacks a replica.
It is abandoned if, before the cut is named, it stalls for a minute, a disk runs short, a shard is renewed or a switch begins. The next attempt waits two minutes.
