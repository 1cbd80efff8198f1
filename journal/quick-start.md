# A quicker start

> **Partly overturned.** Rarer notices do not keep the quick compiler's queue short on full cores: see [waiting-for-the-compilers](waiting-for-the-compilers.md).

After a power cut a server spent under an eighth of its first 20 s in optimised code. The compilers took two fifths.
This entry overturns [starts.md](starts.md#loading-classes), which chose a plain archive of classes.

All runs here shared a machine of 32 cores whose load average was 20 to 50. So each table is of runs side by side, or of servers in one cluster, and each is one run.

## The cache and the Vector API

JDK 25's ahead-of-time cache holds linked classes and the profiles of a training run. It refuses to link with an incubator module, so the launcher
puts the Vector API's classes on the boot class path instead. HotSpot then needs three flags that it otherwise sets by itself, and without
them vector code is never optimised.

The cache is tied to the JDK's build, and the release has no JDK. So it must be made on the user's machine.

| When to train | Verdict |
| --- | --- |
| In the background, beside the first server | It takes 100 core-seconds just when that server is short of them, and the first start gains nothing. |
| From a real server's own run | A JVM that records cannot use a cache, and must exit cleanly. |
| **After a build, or before the first server** | 33 s here and 34 on two cores, once, against about 6 for the archive. The demo does without. |

Of the 33 s, 17 are traffic and 14 are the JVM writing its files. Three servers train in one JVM, so that their counts add up.

## What each part gains

Three servers with 150,000 vehicles and 4,000 queries were killed and started again. These are seconds from the start.

| | 99% saved | 99% on time |
| --- | --- | --- |
| Neither | 17.8 | 21.8 |
| The cache | 14.6 | 18.6 |
| The cache and directives | 11.7 | 13.7 |

The directives, `benchmarks/kernels-only.json`, keep the optimising compiler to the loops over positions and paths. They looked like a clear gain,
but that load has only 25 requests a second for each server. With the city's 200, in milliseconds a second for one server in its third and fourth minutes:

| | Event loops | Optimising compiler | All |
| --- | ---: | ---: | ---: |
| Neither | 130 | 53 | 406 |
| Directives | 218 | under 10 | 487 |
| The cache, with very rare notices | 166 | 49 | 462 |
| Both | 229 | under 10 | 514 |
| Both, with Netty, Vert.x and the JDK's collections let in | 169 | 19 | 443 |

An excluded method is never compiled again, so that loss lasts for ever. **The directives are off.**

The cache's own loss was a surprise. A method that the training ran but did not optimise waits 100 times as long for the quick compiler, and 250
times for the other. A short training leaves most of the network's code like that. Five servers of one cluster after a restart:

| Flags with the cache | Quick compiler, seconds 10 to 20 | All CPU then | Event loops, third minute | All CPU then |
| --- | ---: | ---: | ---: | ---: |
| No cache | 132 | 1,551 | 127 | 399 |
| None | 706 | 2,671 | 134 | 402 |
| No delay | 846 | 2,772 | 124 | 350 |
| **Little delay, and rarer notices** | 72 | 1,308 | 137 | 390 |
| Profiles ignored | 100 | 1,440 | 133 | 384 |

With the usual notices every trained method joins the quick compiler's queue at once, and that queue is searched whole for each of them.

## Smaller changes

- **The checksum.** Ratis sums each entry in plain Java, once as it writes and twice in a restart. It has no setting for that, and makes the summer in a private
  field for each file. So a class of ours hides it, and a test compares the two. Should the class path's order ever change, only speed is lost.
- **The snapper** is built in the background, and servers load no Bouncy Castle.
- **Positions are refused unread** while a starting server knows of no shard with a leader. What is late is no longer offered to each replica in turn during an election.
- **The cache stays at its own address.** Moving it copied all 100 MB, for 0.7 s in the kernel.

The last three were not timed in a cluster by themselves.

A restarting server also used to match a first round of made-up traffic, for 1.6 core-seconds while it replayed its logs. That now waits until it is ready. Three pairs of runs could not
tell the two apart: 99% were saved after 25, 13 and 13 s before, and after 13, 17 and 12 since, at load averages of 60 to 77. The simpler one stays.

## Replays and other commands

Linking 11,000 classes takes 0.4 s, and `--help` took 1.05 s with the cache against 0.69 without. So only servers use it.

| A replay of 3,000 vehicles and 150 ticks, in turn | Seconds |
| --- | --- |
| c06c42b, with its archive | 8.9, 12.4 |
| The cache | 7.1, 10.1 |
| Neither | 10.1, 14.4 |

## What remains

The cache holds no machine code, so a new cluster that meets its whole load at once still compiles for its first 10 to 20 s. A rehearsal of the whole
path before a server is ready would cure that. It needs a second cluster inside each server, and was not built.
