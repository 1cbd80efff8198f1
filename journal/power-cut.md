# A power cut of forty servers

> **Partly overturned.** The ahead-of-time cache does win, and is now used: see [quick-start](quick-start.md).

The goals are positions saved 10 s after the start, and results on time after 15 s. The everyday city ran on 40 separate machines of 2 cores, with 13
shards and a full log. Each restart is one run, all under one continuing load, and the hosts took 3% to 6% of the cores.

## The roofline

What one server must do before it is of use again, in core-seconds. *Needed* is the work with compiled code and mapped classes, by estimate.

| Step | Needed | Spent at first |
| --- | ---: | ---: |
| The JVM, classes, the graph's fingerprint, the index's checksum, the snapper | 0.7 | 2.2 |
| 78 TLS links, and HTTP | 0.4 | 2.3 |
| Ratis reads 200 MB of log and checks it in plain Java. The disk needs 0.7 s for that. | 0.3 | 0.7 |
| Applying 35M positions, at 25 ns each | 0.9 | 2.0 |
| The control state: 58,000 standing queries and those that ended lately | 0.2 | 1.2 |
| On a shard's leader, keys and whole windows for 40 regions | 0.3 | 1.5 |
| Made-up traffic | 0 | 9 |
| Compiling, until the code is about as quick as it gets | 12 | 25 |

So the data needs under 3 core-seconds, and **the compiler is the roofline**: one optimising thread, which gets half a core while others are busy. Saving needs
little of it, and could resume after 5 s. Matching needs about 9 s of it, which cannot end much before the 20th second. Every result waits for the slowest of 40 servers.

We had expected the replay to be the cost, and planned for sealed ticks that outlive the process, or a shard that takes positions before it knows its past. Either
would save about 2 s of 22, for a second stored format or a second way to decide an outcome. Neither was built.

## What each change gave

Seconds from the start.

| | Listening, median | The last shard leads | 90% saved | First search | 80% on time |
| --- | --- | --- | --- | --- | --- |
| Before | 5.2 | 20.2 | 23 | 27 | 35 |
| No made-up traffic, and no needless handover | 4.2 | 16.5; all but two by 13.1 | 16 | 21 | 33 |
| That, with the optimising compiler's thresholds ten times higher; two runs | 3.4, 3.6 | 12.2, 12.0 | 14, 14 | 21, 21 | 31, 32 |
| Those thresholds, with the made-up traffic | 4.8 | 31.3; all but one by 22.9 | 25 | 34 | 37 |
| A first round of 80 ticks, replay before the election, an archive of classes; three runs on other machines, with two bugs (below) | 4.4, 4.2, 3.9 | 23.2, 15.0, 14.7 | not read | 29, 22, 27 | never |

A later run of f0d3899 on other machines, in [the fault matrix](runs/fault-matrix.md), was worse than these: 90% saved after 23 s, and 90% on time after 53. On five of 4 cores, with 120 ticks of log, one run of a5ccec8 saved 99% after 15 s, and had 90% on time after 34 s.
**Both goals are missed.** Its shards led after 14 s, the first read took 4 s, and the first search came 8 s after that. Its start on new servers had 15 stale ticks, 6 of them by over a tenth.

- **Made-up traffic cost 7 to 11 s of saving.** Nice 4 still leaves it a third of a core, and it filled the compiler's queue. Without any, the vector loops were
  first compiled 3 to 5 s after the first search, and plans took 1 to 4 s until then. A first round of 2,000 vehicles and 80 ticks has them all compiled by the sixth second on a quiet machine, but took 3 core-s on the 40.
  So it has 20 ticks, which reach half of them. The other rounds wait until the server is ready. On two pinned servers, no choice of these differed by more than the machine's noise.
- **Handing leads back cost up to 6 s.** Five shards moved to their preferred leaders just as 40 regions asked the old ones for whole windows. Where each server holds one replica that
  evens nothing. Now a lead moves only from a server that leads more than any should, so a server that returns to a large cluster takes none.
- **Replaying waited for the election**, by 1 to 2 s and once by 5. A replica that has its [fence](disk-trust.md) now tells Ratis the commit index in its own ledger. That is five lines, where
  [the first attempt](the-cost-of-the-log.md#replaying-early) read the files itself. Waiting for the fence keeps a doubted disk from applying anything, so the tests of disks stand as they were.
  It was not measured by itself. Among replicas with equal logs, one that has applied its log is now elected first.

## What failed

- **Taking the first control state from the leader**, to spare each server 0.35 to 0.9 core-s of applying old commands. About 6 MB to each of 39 servers took the leader 10 s,
  and cost it the lead. Before, all had asked the first voter. Now each asks one by its own id.
- **Stopping on every exception in a continuation.** Ratis throws at a deposed leader that hears a late reply, which had been swallowed, and seven servers stopped in three restarts. `RatisRaces` tells its exceptions from ours.
- **Archiving a server's own classes at nice 19**, 90 s after its first start (64e2fb2). The archive halves the main thread's 2.45 core-s on a pinned server, and saved about 0.5 on the 40. But making it took half a core for 10 s
  on every server at once, and three small ones fell behind.
- **Higher thresholds.** They save two fifths of the compiling, but event loops then took 180 ms a second instead of 140 for as long as we looked, and results were on time no sooner.

## The ahead-of-time cache, again

[It can be had](warm-up.md#what-warms-up) with the Vector API. The JDK declines to archive its boot layer only so that it can print the incubator's warning. With that module's classes
copied to `-Xbootclasspath/a`, and four packages of `java.base` exported, the cache has linked classes and profiles. We trained it on 40 s of real traffic, and restarted two pinned servers in turn:

| | Saved | On time | Compiling in 20 s, core-s | Matching |
| --- | --- | --- | --- | --- |
| No cache | 7.4, 10.0 | 8.4, 12.0 | 10.6, 11.6 | 1.7, 1.2 |
| The cache | 8.2, 10.9, 6.8 | over 19, 18.9, 16.8 | 14.4, 14.2, 13.2 | 9.6, 6.1, 8.2 |
| With `AOTCompileEagerly` | over 19 | over 19 | 14.9 | |

It lost. JDK 25 stores no code, so as much is compiled as before, and profiles showed the vector loops still unoptimised after 8 s. We suppose that trained methods pass over
the lower thresholds that those loops have. Try again when a JDK caches code.
