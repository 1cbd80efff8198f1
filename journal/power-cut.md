# A power cut of forty servers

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

- **Made-up traffic cost 7 to 11 s of saving.** Nice 4 still leaves it a third of a core, and it filled the compiler's queue. Without any, the vector loops were
  first compiled 20 s in, and plans took 1 to 4 s until then. Now a round of 2,000 vehicles runs at once, which has them compiled by the sixth second. The rest waits until the server is ready.
- **Handing leads back cost 6 s.** Six shards moved to their preferred leaders just as 40 regions asked the old ones for whole windows. Where each server holds one replica that
  evens nothing. Now a lead moves only from a server that leads more than any should, so a server that returns to a large cluster takes none.
- **Replaying waited for the election**, by 1 to 2 s and once by 5. A replica that has its [fence](disk-trust.md) now tells Ratis the commit index in its own ledger. That is five lines, where
  [the first attempt](the-cost-of-the-log.md#replaying-early) read the files itself. Waiting for the fence keeps a doubted disk from applying anything, so the tests of disks stand as they were.
- **A starting server took the control state from a voter that was still replaying**, and then applied the rest itself: 0.35 to 0.9 core-s. It now waits for the leader, if there can be one.
- **A release's server had no archive of classes.** With one, its main thread takes 1.25 core-s where it took 2.45, and the compiler is spared class loading. The launcher now
  makes one from the server's own list, at nice 19, 90 s after its first start. That takes up to 13 core-s, once.
- **The higher thresholds were not kept.** They save two fifths of the compiling, but event loops then took 180 ms a second instead of 140 for as long as we looked, and results were on time no sooner.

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
