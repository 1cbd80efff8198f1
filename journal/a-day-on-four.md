# The day on four servers

With one of five servers down, the country by day saved 82% and 90% of its positions in two runs. Servers took each other for down, and one had 17 GB resident.
We suspected admission, the heap and the rebuilding of replicas. **The disk was full.** All five shared 46 GB, which `df` showed running out at tick 237. Until then no server but the dead one
was suspected after the start, and ticks 60 to 235 saved 99.98%.

| On a server with four replicas, near tick 190 | GB | Bytes a position and replica |
| --- | ---: | ---: |
| The log, which levels off after about 250 ticks | 5.5 | 6.8 |
| Scratch files | 4.5 | 5.5 |
| Kept results | 1.2 | |

So the manual now asks for 3 kB a vehicle and replica, not 2.5. Of the resident memory 10.3 GB was anonymous, and the rest was mapped files, which the kernel may take back.
Whether a machine of 16 GiB keeps enough of those was not tried. Blocks of offsets and gaps with widths of their own would take about a byte off the log, by count. That is 7% of the disk for a new format, and was not built.

## Why it was a collapse

A short disk is meant to refuse positions and go on sealing, from a reserve, until old ticks make room. But it also gives up its replicas, and equal disks run short together. So each server was fed
another's replica, which used up the reserves in five seconds. Replicas and the control group stopped. Three servers then held all regions while they replayed their logs, and had full collections of 370 to 500 ms.

| Option | Verdict |
| --- | --- |
| **A server says whether one more replica would fit, and is fed one only then** | Built. A feed is given up if its disk runs short, and a disk without that room is in `problems`, well before it refuses anything. |
| **A reserve that grows with what the replicas take** | Built. 256 MB was four seconds of this load. |
| Admit vehicles by the disk, as by the heap | Not built. A fleet is admitted before anyone knows how often it reports, so the night's would be charged three times its need. |

Four servers that shared 1.3 GB moved two replicas as it ran short, and now move none. That load was too small to use up the reserve in either build, and the full-size run was not repeated.
A later run had five tmpfs disks of 160 MB, one server dead, and 400,000 positions a second offered, for which a reserve lasts 6 s. Three disks ran short together and kept 13 of their 16 MB. Every group had a leader at each look, 4 s apart.
A filler then took every reserve for 15 s. The cluster was back 2 s after it had room, with all the accepted positions that were checked.
A disk that is too small still refuses all positions until old ticks have left.

## What made positions late with all five up

Of 293,000 late positions in 40 ticks, 234,000 were of one tick, whose acknowledgements took 750 ms. Most other losses were a batch or two, in every fourth tick.

**Pauses into untouched memory.** In the run with logs of the collector, the heap grew from 3 GB to 9.6 under load. Pauses took 130 to 570 ms just after it had grown, and 30 to 90 otherwise.
A new server now touches the account's whole figure, not six tenths of it. `HeapGrowth` has the kernel populate whatever is added later, on a thread of its own. `AlwaysPreTouch` would do that inside the pause.
The gain is not measured: other work left the two full-size runs since 10 and 6 of their 20 cores, and they saved 97% and 76%. With 11, the old build saved 95%.

**The client's wait.** A busy client let each bundle wait 20 ms for company, and a position counts as timely 25 ms before the close. [Fewer requests](fewer-requests.md) has the cure.

Longer time slices for matching, which let a waking thread take the core at once, changed nothing. Beside four busy threads on four cores, a task waited 0.4 ms on average and 6 at most either way.

## The account

| Was | Is |
| --- | --- |
| Every path paid 128 bytes for an outline, in case a trail query came. | A region that draws outlines takes them from the sixteenth of the heap that its searches may keep, which only saves time. Paths pay for what that could not hold. |
| Followers' keys and the nodes' cities were not counted. | 24 bytes a vehicle on each replica, and 4 an edge |
