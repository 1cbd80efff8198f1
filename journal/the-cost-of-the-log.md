# What the log costs, running and restarting

> **Partly overturned.** Replicas do replay early, in another way: see [power-cut](power-cut.md).

The goals were 1.5 core-seconds a tick for the clean city on five servers, and positions saved within 10 s of a power cut's end. Both are missed there.
[Later work](the-cost-of-a-position.md) has the roofline. Each figure is one run on five virtual machines of 4 cores, unless it says otherwise.

## Fewer shards

Twelve shards on three servers paid for syncs and calls that spread no load. With 1.2M vehicles on one busy host, three shards took 936 ms a tick where
twelve took 1,272. The default is now one a server, and at least five. A count that follows the load was not built: a vehicle's shard is part of the stored format.

## Where the rest goes

The city takes 3.1 to 3.4 core-seconds a tick over its first 250 ticks, and one server of five took 0.5 once the log was full. Its profile then:

| Threads | Share | Largest parts |
| --- | --- | --- |
| Event loops | 29% | Sockets and TLS; edge ids, 5% |
| Matching | 17% | |
| Applying entries | 15% | Storing 4%, numbers 2%, writing scratch files 2% |
| Splitting and numbering | 12% | Looking ids up, 5% |
| Serving paths and results | 8% | |
| Ratis's log workers | 8% | Zeros 3%, its checksum 1%, syncs 1% |

We had blamed Ratis for filling with zeros what it is about to write. That write only pays for the page cache's new pages, which the real one would
otherwise pay for: it was 12 times dearer than the real write while the log grew, and 4 times afterwards. One log and one sync for all of a server's shards
would now save under 5%, and was not built. No single part is large any more.

## Replaying early

After a power cut the steps came one after another: 2.8 s to start, 3.9 s for Ratis to read the logs, 0.3 to 1.3 s to elect, and 5 to 7 s to apply them. The
ledger says how far the log was committed, so `EarlyReplay`, in commit 4d5e59f, applied that much from the files while Ratis loaded.

| Seconds until positions are saved, with a full log | One after another | Early |
| --- | --- | --- |
| Two servers pinned to 2 cores each, one replica of 154,000 vehicles, three runs in turn | 7.8, 7.0, 7.7 | 6.1, 5.9, 5.6 |
| The city on five, three replicas of 400,000 each, with the compiler at nice 5 | 15.2 | 17.2 |
| The same with the compiler at nice 0 | not run | 13.1 |

More threads only starved a compiler that yielded to them. The five servers are bound by CPU, so overlap gains little there. Ratis reads every entry twice,
with a checksum in plain Java that has no setting. Only sealed ticks that outlive the process would remove the replay.

It was taken out again. With it, four cases of `RollbackTest` and `DiskTrustTest` failed. Three take "applied" for "committed", and the fourth was
not explained. Those tests guard acknowledged data, and two seconds of a restart do not pay for running them on other code than the product's.

Keeping 185 ticks instead of 225 would save a sixth of the replay, and of the disk. It was dropped: those ticks are how a missed result is recovered by export.
